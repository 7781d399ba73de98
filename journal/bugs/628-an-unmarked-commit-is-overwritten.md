# Bug 628: a real disk is overwritten in silence if it has not marked the commits that are lost

**How it showed.** Old disks have gone on unnoticed, and a real one is put back. It has commits beyond the fork, but no mark of them, since a mark lags by a tenth of a second, or about a second after a loss of power.
The leader refilled it. Those commits were lost to the ledger already, but this was the last copy of them, and nobody was told.

The same happened, however much was lost, to a disk whose marks were gone: if their file was damaged, or if its replica was stopped between rejoining and the leader's first call, when [it has deleted them](625-a-second-start-overwrote-the-last-witness.md).
And the marks of a disk whose log was damaged were not heeded.

**What caused it.** Only a mark said that an entry was committed (see [622](622-a-real-disk-was-overwritten-in-silence.md)), and any other entry was Raft's to destroy.

**How it was fixed.**

- The log itself shows nearly as much as a mark. A leader begins an epoch only once all before it is committed, and then has 24 entries in flight at most. A replica that has started now holds the leader's log against the last entry that is
  committed by that rule too, and ends with `LOG_ABANDONED` if the leader lacks it (`consensus/recovery.rs`). That needs no file of marks.
- A mark counts even if damage has cut the log short of it.
- The entries after that one may have been committed or not. Until a replica has caught up after a start, it copies those that hold submissions to `overwritten-OFFSET` before they are replaced, and logs a warning with their offsets (`storage/log.rs`).
  The latest eight files stay. On a full disk the write waits for room, as any other does. Only a snapshot is then installed first, since it may make that room.

**Which tests show it.** `a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_before_it_is_overwritten`, `a_real_disk_that_has_lost_its_marks_is_turned_away` and `a_real_disk_whose_log_is_damaged_is_turned_away_for_its_marks`,
in `sequencer/src/tests/put_back.rs`, fail without the fix. `a_deposed_leader_is_refilled_however_long_its_tail_and_keeps_only_the_last_few` looks for a false alarm, and checks the bound.

**What it cost.** A replica that restarts with submissions that were never committed writes one more file, of about 12 MiB at most, and logs a warning. The data directory has a new kind of file, which nothing reads.

## The last 24 entries

**What was left.** A disk whose lost commits were all among its last 24 entries, and unmarked, was still refilled with no alarm. This entry argued that nothing could tell it from a disk whose last entry had reached nobody before an ordinary loss of power.

**Why that was wrong.** After an ordinary loss of power, the restart rule goes on from the greatest log of all, and so keeps such an entry. A disk that goes beyond the point where a cold start went on was therefore absent from that start.

**The options.**

| rule | verdict |
| --- | --- |
| Turn the disk away if the leader's run follows its own, and its log goes beyond `Run::after` | It was the trial's rule, and cured the expected failure. By reading, it misses a snapshot from old disks that have been started twice. It also takes every new run for a cold start that saw all the logs, which two ordinary failovers refute. A follower that has heard no leader since a cold start makes the next election begin a run. And a cold start prefers a successor's empty entry to a deposed leader's tail. |
| Go by the jump in terms that a cold start makes | A snapshot shows no terms, and a follower's doubt makes the same jump. It was not built. |
| Ask that a run begins where the logs part, and that the disk is behind its own seat's mark | Chosen. A disk is behind its mark only if another disk has served in its seat, so no crash, pause or partition can end a replica. |

**How it was fixed.** `was_absent_from_a_cold_start`, in `consensus/recovery.rs`, applies that rule to appends and snapshots. The replica ends with `LOG_ABANDONED`, and its log is unchanged.

**Which tests show it.** `a_real_disk_is_turned_away_for_a_commit_that_it_has_yet_to_mark` failed before the fix. It now covers every number of replicas, snapshots, and old disks that were started again.
`a_deposed_leader_is_refilled_although_its_successor_has_begun_a_run` and `so_it_is_if_a_cold_start_has_passed_over_its_tail` build the two ordinary failovers.
`a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_before_it_is_overwritten` had required the refill. It keeps its assertions, and now builds a case in which the disk is still refilled.

**What it cost.** A disk that was swapped out during a cold start, and ends in submissions that were never committed, is turned away too, and must be emptied.

**What is left.** A real disk is still refilled if it is back before its seat has marked anything on another disk, if its replica was retired, or if the others ran on from snapshots of their memory. Its last entries are copied to `overwritten-OFFSET` first.
A disk that has no room for that copy loses it if the process ends just after it has installed a snapshot.
[A second reading](../reviews/review-resumption.md#bug-1120-the-last-copy-was-set-aside-in-silence-and-later-deleted) has since made the first two cases raise an alarm, and keep their copy.

## The copy could be deleted

**How it showed.** An independent, model-run reading of the known issues found both cases. If the others had run on from snapshots of their memory, the copy looked like a deposed leader's, and the ninth later one deleted it. A full disk installed a snapshot before it had made the copy.

**How it was fixed.** No sequencer deletes a copy any more. Its name has the offsets of its first and last entry, so that a shorter one cannot replace it. A full disk renames the segments that hold the entries before it installs the snapshot, and removes them only once it has the copy.
A real disk that is back while the log is still in doubt now [halts it](1530-a-real-disk-was-outvoted-by-old-ones.md).

**Which tests show it.** `a_deposed_leader_is_refilled_however_long_its_tail_and_deletes_no_copy_of_one` and `a_full_disk_keeps_what_a_snapshot_overwrites_wherever_the_write_is_cut_short` failed without the fix. The first had required the deletion.

**What it cost.** One file stays for each restart of a leader with submissions that were never committed, until an operator removes it.

**What is left.** Nothing reads a copy back, since the log has forked by then. A replica that has kept running makes no copy, which matters only in the case of [135](135-a-snapshot-that-no-witness-contradicts.md).

## A damaged log

**How it showed.** A start cut the log at the first bad record, and removed every later segment, before any leader was heard. Those may have been the last copy of commits.

**How it was fixed.** `storage/quarantine.rs` keeps them as `NAME.aside-N`, as was already done for files that cannot be read, and the node raises `LOG_DAMAGED` until they are gone.
A log counts as damaged if it ends before its mark, if a segment begins beyond its end, or if the file of marks is damaged. A crash does none of those, so a torn tail is still cut off with no alarm.

The damaged segment itself is copied and then cut. Renaming it and writing its sound beginning afresh would let a crash in between shorten the log. It is renamed whole only if there is no room for the copy.

**Which tests show it.** `a_start_destroys_nothing_of_a_damaged_log_wherever_it_is_cut_short_and_however_full_the_disk` failed before the fix. `a_loss_of_power_at_any_step_keeps_all_that_was_reported_and_mixes_nothing` now also requires that nothing is set aside.
`a_damaged_segment_is_kept_and_raises_an_alarm_until_an_operator_removes_it` checks the alarm on real files.

**What it cost.** A damaged disk holds up to twice its log until an operator acts. Damage within the last unmarked moment was [bug 2352](2352-damage-passed-for-a-torn-write.md).

## A replica that had kept running

**How it was fixed.** Every replica now copies the submissions that a leader overwrites, whether or not it has caught up since its start.
`a_replica_that_has_kept_running_also_copies_a_tail_before_it_is_overwritten` failed without that.

**What it cost.** A failover under load can leave one such file at each replica that had the deposed leader's tail.

**What that left.** A real disk in whose seat no other has marked anything is refilled, where another would be turned away. The log has forked before that disk is back, so no rule for it could keep the commit in the log.
Its entries are copied first. Turning all such disks away would also end a deposed leader after an ordinary loss of power.

**An attempt at the rest.** A disk was also turned away if the election that replaces its tail had skipped terms and begun a run, as one among old disks does. The expected failure then passed.
But a replica ended with `LOG_ABANDONED` in seed 5 of `nothing_is_lost_while_replicas_that_still_run_are_retired_and_reinstated`, and in a history with no harmed disk: both followers restart, their leader answers before it has synced its last submission, and it is then cut off and restarts.
`a_deposed_leader_is_refilled_although_its_successor_has_begun_a_run` now builds that. Its disks differ from the expected failure's in nothing that a rule reads, since a copy of a running disk answers just as that leader did.
The attempt was taken back. It would have saved no entry: both ways keep the last copy on the disk, and raise an alarm.

**A second reading,** by a model that had not written that. **It stands.** The old disks have served a fork before the real one is back, so no rule for that disk can keep the commit in the log. The choice is only between a refill with a copy and a refusal.

## A limit

The rule for the last 24 entries is deleted, since it was bug 1192. Every such disk is now refilled, keeps the copy, and raises `LOG_DAMAGED`. See [the proof](../what-no-rule-can-tell-apart.md#628-a-real-disk-turns-up-after-a-fork).
`a_commit_that_a_real_disk_has_yet_to_mark_is_set_aside_with_an_alarm_after_old_disks_have_gone_on` has taken the place of the tests of that rule.
