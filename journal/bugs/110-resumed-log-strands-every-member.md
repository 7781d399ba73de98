# Bug 110: after `resume-log`, members with whole disks and backups never served again

**How it showed.** All the sequencers' disks were lost, and the log went on from the archive's end. A member that had taken more than 256 backups since that end had none to go back to. One that had been down had an old one, but the log no longer reached it.

**What caused it.** A backup beyond the archive's end is given up with the sequencers' disks. Yet the archive was pruned on the strength of such backups, and the members deleted their earlier ones.

**How it was fixed.** The leader tells each member how far the archive's checkpoint reaches. A replica names its newest backup within that as its anchor, beside its newest backup of all, and deletes neither the anchor nor the backup that will be the next.
After a start it keeps all that it may have named. The archive keeps every envelope after a member's anchor. Where only a later backup covers a segment, those envelopes are kept apart (bug 122), and the segment goes.
Waiting for an anchor instead would halt a full archive for good, since its end cannot move until it has been pruned (bug 304).

**Which tests show it.** `a_backup_within_the_archive_stays_however_many_follow_it_and_no_later_one_is_the_anchor`, in `backup/tests/promises/keeping.rs`, and
`a_backup_beyond_the_archives_end_lets_nothing_be_lost_that_its_anchor_lacks`, in `sequencer/src/tests/pruning.rs`. The script 110 holds, also with `AWAY=1`.

**What it cost.** `BackedUp` and the leader's status each have one more field. A replica keeps up to two more backups, and lists its catalogs once more at a start.
At first the anchor's own parts were not read back once they had left the newest backup, which was [700](700-a-damaged-backup-became-the-anchor.md).

**A fault of the first fix.** An idle replica kept a large anchor for good after a later one had replaced it, since only new backups made a tidying due, and
`the_disk_and_the_backups_shrink_once_history_has_gone` failed. A tidying is now also due when a backup that stayed only for its pin has lost that.
`an_idle_replica_deletes_the_anchor_that_a_later_one_has_replaced` shows it.

**With the fix taken out.** The first two tests fail when anchors are neither pinned nor heeded, and the last fails when a lapsed pin makes no tidying due.
