# Bug 628: a real disk is overwritten in silence if it has not marked the commits that are lost (open in part)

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

## What is left

**A disk whose lost commits are all among its last 24 entries, and unmarked, is still refilled, and raises no alarm.** Take a leader's disk just as it has synced an entry. In one run a follower has it too, it is committed, and then every other witness is rolled back.
In another the entry reached nobody, and the others elected a new leader after a loss of power. When the disk is put back, it and all the others are the same in both. In the second, it must be refilled without an operator, or an ordinary loss of power
would take a replica out of use. To tell them apart, every commit would have to wait for a second sync, of its mark. `a_real_disk_is_turned_away_for_a_commit_that_it_has_yet_to_mark` shows this, and is expected to fail.

Two ways remain for the copy to be destroyed, each with a further fault. A damaged log is cut at the damage as it is opened, before any leader is heard. To keep the rest could double the size of every damaged disk. Its marks then turn it away, but
only at that start. And a disk that has no room for the copy loses it if the process ends just after it has installed a snapshot.

**What to do.** Copy a disk that turns up before a sequencer is started on it.

**A second reader** looked, by reading, for a sound disk that the new rule would turn away, and for a full disk that the copy would keep from a majority. Neither was found.
