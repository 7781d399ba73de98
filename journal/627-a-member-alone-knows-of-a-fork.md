# Bug 627: if only a member knows of a fork with a slow clock, it is told to give up too much

**The member [no longer waits](#the-members-side). The bug stays open for the offset that is named.**

**How it shows.** Old disks go on unnoticed while a sequencer's clock is slow. The real disks come back with their own object store, so that a member's position is all that is left of the other branch. `resume-log` then names the start of the epoch in which the branches parted, which may be days earlier.
No commit is lost by that, and "commits after it may be lost" is true. But that member is told that all from there to its position is abandoned. So it passed over backups that both branches have, and if it had no earlier one and the log had been pruned, it waited with `ARCHIVE_GAP`.

**What causes it.** A position has an epoch's random id and an offset, and does not say where that epoch began. See [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md).

**Why the order can name nothing later.** Take two runs whose copies were made at different times within one epoch of the kept log, and whose other branch has reached the same offset. The disks, the store and the position are alike in both.
An offset later than the earlier fork would then say of a lost commit that it is kept.

Since the fix of [724](724-a-client-of-old-disks-misses-the-real-branch.md), a position says where its branch was last started. So all this now takes a branch that was started more than once.

**Which test shows it.** `so_it_does_if_that_branch_has_been_started_again`, in `sequencer/src/tests/resumption.rs`, is expected to fail. It shows what the member is told.

## The member's side

**How it showed.** `checks/breaches/627-a-member-alone-knows-of-a-fork.py` builds the case on real processes. The member waited for good, although its store had a backup that both branches have.

**How it was fixed.** A backup holds its own position, and the log can say exactly whether it has that. So if nothing outside the range reaches the log, the node tries the backups within it (`participant/src/node/recovery.rs`).
It reads the position of each in the folder `restoring`, and subscribes after it. The backup takes the store's place only once a sequencer has answered with its head, so none of the lost branch does.
It begins with the earliest that reaches the log, since those from before the fork come first. It never tries one at an offset that the log lists as abandoned, or one that was read by a decision on keys which has been given up.

**Which tests show it.** The script was broken before the fix and holds with it. With `ONLY_LOST=1` the store has only backups of the lost branch, and the node restores none.
`the_last_resort_is_the_earliest_sound_backup_that_reaches_the_log_and_is_not_ruled_out`, in `backup/tests/promises/main.rs`, checks the choice. The simulator's nodes have no such last resort.

**What it cost.** A node that would otherwise wait fetches up to 64 MiB of each backup that it tries. By reading, a position that no order has given up yet halts the log once more, as it does when any node shows it.

**A second reader** followed the last resort through a restart at each step, a refused position and a damaged backup, by reading. In none does a backup of the lost branch take the store's place.
