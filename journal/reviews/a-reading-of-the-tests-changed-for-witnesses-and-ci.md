# A second reading of the changed tests

This is a model's reading of the diff from `370d4c8b` to `103038d2`, by a reader who wrote none of the changes and ran none of the tests.

## Tests

| test | verdict | smallest change that restores it |
| --- | --- | --- |
| `a_sequencers_disk_stays_bounded…` | **Weaker.** After a failure, its limit of 120 s became 6,000 trades. `8fb4e507` bounds the pace, but at six times the slower of the paces before and after, so a lasting slowdown raises its own limit. The old test was partly wrong: it measured the machine | Assert `began.elapsed() < PATIENCE` in the loop. Short of that, compare with `before` alone, at a smaller factor |
| `a_replica_that_was_down_when_the_site_was_lost…` | **Weaker.** It demanded a commit within 3 s without a witness. It now demands a halt, and a commit within 3 s of the store's return or 15 s of the participants'. The old test conflicts with the fix of bug 1330, so availability was traded for safety | Keep the old body as an expected failure. It cannot pass beside that fix |
| `.config/nextest.toml` | **Weaker in load.** Tests with a cluster take 5, 3 and 2 slots in place of 3, 2 and 1, so fault tests meet less contention. No assertion changed, and nothing shows that the old figures were wrong | Restore 3 and 2, and drop the new override, at least in one profile |
| `an_overtaken_correction_that_lists_several_names…` | **Weaker.** The expected failure demanded that the log refuse the entry. The new test demands that part of it take effect, though it newly checks the directory. The old test was not wrong: `governance.md` still calls such a proposal stale | Keep `assert!(!counts_now(…))` as an expected failure, with known issue 3732 |
| `an_extension_that_crosses_the_match…while_an_issuer_is_silent` | **Weaker.** The test now makes a new call after the match, so it would pass if the crossing extension were lost. The assertion that an untold extension shows was wrong. A new test covers the call's own retry, but with no silent issuer | Keep the first call, and poll it to its answer in place of the second `amend_offer` |
| `holds_that_await_their_confirmation_make_room…` | **Weaker, deleted** with `Queue::postpone`. It was not wrong. An absent object store does not keep a hold unconfirmed, but any hold that keeps getting `UNAVAILABLE` now keeps one of the 2,048 places | Test that a gateway answers 2,049 holds while the store is away |
| `two_empty_disks_halt_the_log…` | As strict in its assertions, but restaged after a failure. The old test was wrong to expect the disk as the source without making it reach beyond the archive. A survivor behind the archive no longer occurs here | Add that case, with the archive as the source |
| `an_edited_file_issues_nothing…` | As strict since `8fb4e507`, which fails an early end. Only the set-up is retried, where the old test raced the detection of the pause. An import that sometimes hangs for 10 s is retried too | None needed |
| `a_call_that_waits_does_not_keep_a_stream_open…` | As strict. `8fb4e507` took out a retry on `NODE_SILENT`, and the file is as it was | None |
| `the_archive_is_released_from_a_member…` | As strict. The spare room is cut to 32 KiB so that the envelope is still lost, which the default room now prevents | None |
| `a_move_that_brings_a_whole_file…` | As strict. It now sets format 5, the only one whose move brings a whole file | None |
| `a_user_whose_send_crosses_a_programs_is_warned` | As strict for each form. Two consoles have a new, stricter test | None |
| `sites_are_a_round_trip_apart…` | As strict. The old test was wrong: the third site already had a mediator | None |
| `an_offer_whose_extension_came_too_late…` | As strict, with the opposite deadline. The old test was wrong to show an extension on an offer that expired at the old time | None |
| `a_deposed_leader_is_refilled…`, `an_old_copy_of_a_deposed_leaders_disk…`, `two_uncommitted_tails…`, `two_tails_that_an_election_in_doubt…` | Stricter together. They are restaged, the old histories of bugs 1190 and 1192 must now pass, and each bug keeps a narrower expected failure | None |
| `a_real_disk_keeps_a_tail…` | Stricter. It must pass with no operator, and a narrower expected failure stays | None |
| `a_replaced_process_misleads_no_disk…` | Stricter. All four shapes must wait for 20 s in place of 5, with the store away and back. The store goes 3 s later, which excuses nothing | None |
| `a_segment_that_vanishes_from_the_middle…` | Stricter. It adds a short segment and the alarm's end. The old expected failure was wrong: a backup covered its segment, and that case must now raise no alarm | None |
| `no_commit_is_lost_in_whatever_order…` | Stricter. Every filler must be taken and read | None |
| `three_replicas_go_on…are_starved` and its row in `PROMISES.md`, `nor_does_the_issuer_reserve_funds_for_it`, `a_side_counts_an_expiry_to_the_deadline…` | Stricter. Three expected failures must pass with the same limits. The first has a leftover `println!` | None |
| `a_cancellation_that_missed_its_offer…` | Stricter. The cancellation must also be made again | None |
| `members_go_back_on_their_own_disks…`, `two_survivors_that_run_on…`, `a_replica_overtakes_the_members…` | As strict. Their bodies moved into functions that new cases share | None |
| Simulator, `recover_from` | Stricter. A full disk excuses only `StoreError::Full` | None |
| Simulator, `false_belief` | As strict. It accepts the new `SideCancelled` under the same guard as `CancelledBy` | None |
| `formats/v6` | As strict. It records the new shapes of an unreleased format, and no older record changed | None |
| `checks/breaches/3820-…` | As strict. The set-up also accepts a settlement, and the verdict is unchanged. The old one was wrong to need an allegement when offers match at once | None |

## Promises that are weaker

| page in `docs/` | what changed |
| --- | --- |
| `operate/recovery.md`, `operate/sites.md`, `operate/upgrade.md`, `limits.md` | While half of the sequencers are away, one that comes back on a whole disk can need a witness. It needed none |
| `operate/recovery.md` | Four or six can lose a commit with any copy of a disk, where it said a recent one, and if no witness shows the commit, where all had to be away |
| `operate/recovery.md` | Some lost requests to cancel come back as mere holds |
| `operate/recovery.md` | Earlier states can grow to two more copies of the store for each absent sequencer or object store. Before the upgrade they do not cover a sequencer that was down for over a minute. Without hard links they need half of the disk free |
| `operate/recovery.md` | "A released member loses nothing while it keeps running and keeps its disk" now has a bound, half of `spare_bytes`. The code keeps more than it did |
| `operate/governance.md` | A robbed node must keep running until its rotation, or the log may be pruned past it |
| `operate/governance.md` | Every `node.toml` needs an update after each move, not just before the last. A mediator too needs the address of a replica that is up |
| `integrate/dates.md` | An earlier deadline can pass another change within one round trip. The bold "never over one that its caller had not seen" still stands before that |
| `integrate/dates.md` | An attempt can be postponed for 1.5 s in place of 0.25 s, even if neither instruction has a priority |
| `integrate/dates.md` | The retry of a lost release is refused only if it names the old revision, or has its old id and a hold or deadline has followed |
| `integrate/instructions.md` | A coordination's expiry outlasts its call at a twin, if its replica fails |
| `integrate/offers.md` | An expiry too can undo a match that has been shown |
| `integrate/statements.md` | A statement can wait until 5 s after the close or after an attempt in flight. A node that is down for longer makes a trade a fail of two days |
| `integrate/iso20022.md` | `--all` serves only the parties that the token may read. With `state` lost too, only its old id marks a void release, and only from format 6 |
| `integrate/import.md` | A quoted cell can also be refused for its first line |
| `integrate/api.md` | `mandate grant` keeps the expiry only if the old or new terms have a total. The code keeps it in more cases than it did |
| `concepts/protocol.md` | An issuer also learns the ids of instructions that an earlier deadline ended |

The diff adds two costs to the journal and not to `docs/`. An extension that a pairing overtakes takes two revisions, and can be `TOO_LATE`. An overtaken list of names that is handed straight to the log takes effect in part.
