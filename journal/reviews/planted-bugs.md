# Bugs planted to test the tests

A suite that passes says little until it has been seen to fail. So 23 bugs were planted in the production code, one at a
time, and taken out again. **Five were missed by everything that was run against them**, and each got a test. A sixth was
missed until the hostile tests arrived. All 23 are caught now.

"Seed 3 (214)" means that of the fixed seeds 0 to 399 the first to fail was 3, and 214 failed. *Hostile* is the simulator
crate's tests of single attacks. *Sequencer* is that crate's own tests, those over TLS included. The whole suite was not
run for each bug: a test that is not named here either passed, where that is said, or was not run.

## Caught at once

| bug | what was changed | on | simulator | also |
| --- | --- | --- | --- | --- |
| no fsync in the log | `sequencer/src/storage/log.rs`: `append` does not sync what it appended | `cd45a09` | seed 0 (400): "committed …, which only 0 disks have synced" | 9 sequencer tests |
| delivery before a majority has synced | `sequencer/src/consensus/message.rs`: `Appended` does not wait for the disk | `cd45a09` | seed 0 (321): "which only 1 disks have synced" | `nothing_is_delivered_until_a_majority_has_synced_it` |
| a late verdict sequenced | `sequencer/src/replica/leader.rs`: `stamp` ignores `expires_at` | `cd45a09` | seed 0 (284): "had expired" | `what_expires_on_its_way_to_the_leader_is_never_sequenced` |
| the once-tag ignored | the same function: `is_second` is never asked | `cd45a09` | seed 0 (392): "repeats a tag within its window" | 4 sequencer tests |
| the restart rule skipped | `sequencer/src/consensus/restart.rs`: `new` begins no round | `cd45a09` | seed 13 (37): "lacks what was committed through …" | 6 sequencer tests |
| pruned before a backup covers it | `sequencer/src/archive.rs`: `prune` ignores `is_covered` | `cd45a09` | seed 11 (105): "is gone, though no backup of member-4 covers it" | 6 sequencer tests |
| a skipped lock | `participant/src/core/confirm.rs`: `flights.block` is not asked | `e993804` | seed 3 (214): a total underflows. `DoubleSpend` from seed 13 | transcript `contested_lot`, 2 hostile |
| a vote before catching up | `participant/src/core.rs`: `votes_due` does not hold votes back | `e993804` | seed 6 (84): "votes or answers at …, but the log reached … before it started" | transcript `no_vote_before_catching_up` |
| an answer before catching up | `core.rs`: `on_head` sets `has_caught_up`, and the shell serves on it | `cd45a09` | seed 6 (111): the same message | the same transcript |
| position and state written apart | `core.rs`: `on_batch` first writes the position alone | `cd45a09` | seed 7 (45): `PartialCommit` | no transcript |
| a timeout by the wall clock | `core.rs`: deadlines are also compared with `SystemTime` | `cd45a09` | **all pass** | 17 of 18 transcripts |
| a timeout by a stopwatch | `core.rs`: the log's time is carried forward by an `Instant` | `cd45a09` | **all pass**, as did the transcripts | real processes, on `8f173e1`: `others_trade_on_and_a_participant_recovers_from::pause`, with `PartialCommit` |
| the issuer skips the mandate | `participant/src/core/authority.rs`: `hosts` for `stores` | `cd45a09` | seed 4 (58): "the hostile member's t40 is Aborted(InsufficientFunds)" | 2 transcripts, 4 hostile |
| a commit with one vote missing | `mediator/src/tally.rs`: commits when at most one is awaited | `cd45a09` | seed 0 (200): "a commit for the request …, which this node did not approve" | 4 transcripts, 9 hostile |
| a view sent to an outsider | `seal/src/sealed.rs`: `encrypt` also wraps a view for a member that confirms nothing | `cd45a09` | seed 0 (344): `LeakedCanary`, "in what member-2 can decrypt" | 17 transcripts, all 50 hostile |
| others' legs in a view | `sealed.rs` puts every leg in every view, and `view.rs` quietly drops the foreign ones | `cd45a09` | seed 0 (400): `LeakedCanary` | 2 hostile, no transcript |

The hostile tests came later, and were run against these bugs on `4f274aa`.

## Missed at first

| bug | what was changed | on | passed with it | caught now by |
| --- | --- | --- | --- | --- |
| no fsync at the kernel | `sequencer/src/storage/disk.rs`: `Directory::sync` opens the file and no more | `cd45a09` | seeds, transcripts, sequencer; on `4f274aa`, three tests that kill every sequencer under load | `sequencer/tests/syncs.rs` (`720f7de`) |
| a write reported before it is made | `sequencer/src/node/storage.rs`: `Written` is sent before `Log::write` | `efb6302` | the tests over TLS, and the test of full disks on real processes | `a_write_is_reported_done_only_after_the_disk_has_taken_it` (`4f274aa`) |
| a late verdict accepted | `participant/src/core.rs`: no deadline is looked at before a verdict is read | `e993804` | seeds, transcripts, hostile | transcript `late_verdict_in_the_log` (`e9d6e4b`) |
| the shell answers before catching up | `participant/src/node/reader.rs`: it serves from the first batch | `efdd393` | 12 fault tests and 13 recovery tests of participants | `the_first_answer_from_an_old_disk_shows_all_that_had_committed` (`f69d4b7`) |
| a memo logged | `participant/src/core/apply.rs`: `abort` logs the legs' memos | `cd45a09` | the canary audit under load and faults; on `efdd393`, seeds and transcripts | the same audit, with 4,536 leaks (`ecbea39`) |
| the verdict's root unchecked | `commit/src/verdict.rs`: `decision_on` ignores the root | `cd45a09` | seeds, transcripts | hostile `a_commit_of_another_root_is_an_abort`, which was being written meanwhile |

Each was planted again on top of its test, which failed. The 23rd, `Directory::sync_directory` without its call to the
kernel, was planted only after `syncs.rs` existed, and fails there.

## Why they were missed

- **The simulator has its own shell and disk.** Three of the misses are in the code that it replaces. Nor can a real
  process show a missing fsync, for a kill leaves the kernel's cache in place.
- **One check hides another.** The sequencer never takes a late verdict, and the mediator never commits a root that a
  confirmer did not approve, so no honest run reaches the participant's own checks. Those tests have to put into the log
  what should never be there.
- **The simulator cannot see a real clock.** Its time begins at a date that had not yet come when this was run, so the
  wall clock passed no deadline, and it runs faster than a stopwatch. The transcripts caught the first only because they
  play in 1970. Transcript `no_timeout_by_the_local_clock` (`e9d6e4b`) now catches the stopwatch without a cluster. It
  sleeps for the two seconds of the timeout, since the passing of real time is what it tests.
- **The audit took a log for part of its node,** where the node's own memos may be. But logs are shipped elsewhere, so
  now `node.log` may hold none.
- **A node that is behind is so for milliseconds** under the fault tests' load, and I take it that no read fell into
  them. The new test leaves it 4 MiB to read and asks without a pause. With the bug, the first answer was 1.7 s old. It
  is a race that a correct node cannot lose, but a faulty one might win.

## Seeing an fsync from outside

`strace` would show the call, but must be installed and allowed to trace. The kernel can be the witness instead: it lets
`/dev/null` be written and `/proc` be listed, but refuses to sync either. So a file that links to `/dev/null` must make
`Directory::sync` fail with `EINVAL`. That shows that the call is made, on the right file, and that its error is not
swallowed. The simulator shows that it is made at the right time. Nothing here shows that a device honours it.

## A wrong first try

The transcript of the late verdict failed with its bug, and then with two unrelated ones. It would have failed with
none: the stage was still delaying all that the mediator sent, the late commit included. Each new test was then run
without any bug too.

## After locks gave way to reserved amounts

The skipped lock no longer applied, so two bugs were planted in its place, on `3ab68bf`.

| bug | caught by |
| --- | --- |
| `core/reserve.rs` approves a trade that is not yet granted what it needs | the simulator's fixed seeds, and six transcripts |
| `core.rs` forgets the reservations of trades in flight when it restarts | the simulator's fixed seeds, and the transcript `a_doomed_trade_takes_no_other_down` |
