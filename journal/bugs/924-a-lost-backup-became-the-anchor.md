# Bug 924: a backup of a lost branch could become the anchor

**How it showed.** It was found by attacking the fix of [626](626-a-lost-offset-that-the-kept-branch-has-passed.md), and then in the test of the backups. After a fork with a slow clock, a member went back to a backup from before the fork, caught up and was restarted.
It then let the log be pruned as far as one of its backups of the lost branch. Had the sequencers lost their disks before the archive reached a new backup, it would have had nothing to restore.
A replica that lacked room likewise deleted its own backups for such a one of its twin's.

**What caused it.** Backups are passed over by their offsets, and no abandoned range has an offset that both branches may have used.

**How it was fixed.** A backup at an offset in doubt stays, since it may be of the kept branch, but nothing is given up for it (`Vault::doubts`). The one exception is the backup that the store itself was last at.

**Which tests show it.** `a_backup_that_may_be_of_a_lost_branch_does_not_move_the_anchor` and the test after it, in `backup/tests/promises/keeping.rs`, failed without the fix. It has not been run on real processes.

**What it cost.** After such a fork, a member may hold up pruning until the archive has reached its newest backup.

**A second reader** found no fault. The main attack was that a node which starts knows of no fork until it has reached a sequencer, so it believes the lost catalogs' record of the anchor, and tidies meanwhile.
But it learns where the archive ends only after it has learnt of the fork, and until then every backup that it found is a candidate, and so is pinned. `nor_does_one_cost_the_anchor_before_a_replica_that_starts_has_heard_of_the_fork` checks that for the keeper; the order in which a node learns the two was only read.
So was the exception for the store's own last backup: it counts only once the node has caught up, and so once the log has accepted the store's position.
