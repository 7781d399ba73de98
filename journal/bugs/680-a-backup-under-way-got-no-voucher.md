# Bug 680: a backup that was under way as new keys were made got no voucher

**How it showed.** In seed 31090000114 of the simulator, a node got an old disk just after a rotation, and waited with `BACKUP_UNVOUCHED`, although `new-keys` had run on its sound disk. Nothing was lost, but only its operator could bring it back.

**What caused it.** `new-keys` vouches for the backups that the disk names, and the node for those that it makes later. But the node read its seed file only as a backup began. So neither vouched for one that began before the seed was added and
ended after. The node promised it all the same, and the log was pruned past the last one that had a voucher.

**How it was fixed.** The node reads its seed file once the disk names the backup, and before it promises that. `new-keys` adds the seed first and reads the disk second. So one of the two always sees the other.

**Which test shows it.** `a_backup_that_is_under_way_as_new_keys_are_made_is_vouched_for_before_it_is_promised`, in `backup/tests/promises/keeping.rs`. It finds no backup to restore if the keys are read before the turn. The seed now passes, which shows nothing, since the voucher shifts its dice.

**What it cost.** Nothing. The file is read as often as it was.

**What was left.** A node whose object store took the backup and then refused the voucher still promised that backup. That was [bug 893](893-a-backup-without-its-voucher-was-promised.md).

**A second reader** went through both orders of the seed and the label, with a crash between the steps, by reading, and found nothing more.
