# Bug 1381: a tail was passed over, and then committed

**How it showed.** [A second reading](../reviews/review-marking-out.md) doubted the premise of [bug 1190's fix](1190-deposed-tails-beside-a-retired-replica.md), that a tail which an ordinary election passes over is never committed.
Figure 8 of the paper on Raft refutes it. That election's entry reaches one disk, and the next election goes to the tail's author, which commits the tail.

If all then start on old copies, of which one ends with the first election, and the two real disks are put back, their tail was overwritten without a halt. Before 1190's fix the rule was to halt.
It needs a majority of old disks and a stop before the last leader's first stamp, so it is remote.

**How it was fixed.** A disk gives way only if its log *ends* in an earlier term than that election. The rule had looked at the last stamp, and so missed the later election's own entry, which every disk of the committing majority has.

**Which test shows it.** `real_disks_keep_a_tail_that_one_election_passed_over_and_the_next_committed`, in `sequencer/src/tests/put_back.rs`, went on without the tail before the fix.

## A disk that had no part in the commit

**What was left.** A disk that had the tail, but no part in committing it, still gave way if every disk that had a part was old. The disks are then byte for byte those that a loss of power just after the first election would leave.
This entry argued that a rule which halted there would make that ordinary restart need an operator.

**A second reading,** by a model that had not written that, found it true and incomplete. The log need not halt to keep the tail. It can go on with it in both histories.
An election that has stamped nothing has decided nothing that a member can see, so to forget it is as if it had never been held.

**The fix.** When most have started, a replica drops the elections at the end of its log if the first was an ordinary one, and another log goes further in the same epoch (`give_way_to_a_tail`). That log then wins.
The floor still covers what was dropped, until a later round has seen all drop it. If the real disk is put back only after the old ones have held their election, it halts the log, as in [1530](1530-a-real-disk-was-outvoted-by-old-ones.md).

The first attempt stranded a retired successor that had run on, since Raft held its election to be committed. A replica now forgets that whenever it rejoins.

**Which tests show it.** `a_real_disk_keeps_a_tail_that_was_committed_without_it` was an expected failure, and now also demands that no operator is needed. `so_it_does_if_it_is_put_back_after_the_old_disks_have_held_an_election` failed without the halt.
`a_successor_that_ran_on_in_retirement_follows_a_log_that_has_kept_the_tail` failed with the first attempt. The storm `restarts_soon_after_an_election_lose_nothing_and_need_no_operator` looks for a false alarm.
It found one in 1,350 further seeds: the tail's holder had run on through the others' start, and then restarted too. So a replica now remembers the tails that its cold start saw, and those halt nothing.
`a_tail_that_a_cold_start_has_seen_does_not_halt_the_log_when_its_holder_restarts_last` has that seed.

**What it cost.** Such a start takes a second longer. No format changes.

**What that left.** A replica drops nothing if it has kept running, or has rejoined before most had started. So the tail still gives way if one with the first election's entry has run on, cut off, while most were put back, or if a replica answers with a write open.
The tail is copied aside first.

**Three attempts at the rest,** by a model that had written none of the above. Each made the expected failure pass, broke something else, and was taken back.

| attempt | what broke |
| --- | --- |
| The tail's holder halts the log if most have started, and a replica that kept running has passed the tail over | Restarts on whole disks raised `LOG_LOST`, in seed 9 of `restarts_soon_after_an_election_lose_nothing_and_need_no_operator` |
| A running replica whose log ends in such an election goes through the restart rule whenever it is asked a question | `so_it_does_if_it_is_put_back_after_the_old_disks_have_held_an_election` went on where it must halt |
| It first asks all the others, and does so only if most have started and one has the tail | Two storms in `tests/faults.rs` ended with replicas that never became ready. That was not traced |

## The fix of the rest

A cold start is now [one unanimous election](../a-cold-start-is-one-election.md), for which a replica that has kept running stops too. It replaces all of the rules above. `so_it_does_if_the_first_elections_winner_has_kept_running` failed without it.
