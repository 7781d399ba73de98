# 3643: `resume-log` on a new store stranded members that had kept their disks

**Who found it.** An independent, model-run test of recovery.

**How it showed.** Most sequencers' disks and the object store were lost, and `resume-log` gave up one second. Every participant set its store aside, found no backup, and waited for good.

**The cause.** A node could go back only by its anchor, which the object store alone had.

**The fix.** A node keeps two earlier states of its store as hard links: the latest that the archive has reached, and the next. If no backup will do, it takes one whose position the resumed log has.

**Which test shows it.** `members_go_back_on_their_own_disks_if_the_object_store_was_lost_with_the_log`. The tester's script holds, with `LATER=1` too.

**What it cost.** A link for each table, at most once in a backup interval. Tables that were merged or pruned stay until the archive has moved on twice. While the object store is away, that can come to two more copies of the store. A full disk gives them up. No format changed.

**What was left** is dealt with under [3922](3922-members-were-stranded-by-a-sequencer-that-had-been-down.md): a heavy load, a damaged disk, and a file system without hard links.

The rest is open, and that entry ends with a second reading of it.
