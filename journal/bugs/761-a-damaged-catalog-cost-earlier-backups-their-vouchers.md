# 761: a damaged catalog cost the earlier backups their vouchers

**How it showed.** The journal of [284](284-a-restart-forgot-which-backups-were-its-own.md) named it, and the test of the backups then showed it. A replica found its newest catalog damaged, and restarted before it had stored another.
After a rotation, in a history that was then given up, it could restore nothing, although two earlier backups of its own were sound.

**What caused it.** The writer gave up a damaged catalog by emptying the store's label, which also named the replica's earlier backups. Only its memory had them then, and `new-keys` reads the label.

**How it was fixed.** The label goes on naming the backups that the replica has made, and only ceases to name one as the last (`give_up_tip` in `backup/src/progress.rs`).

**Which test shows it.** `a_damaged_catalog_and_a_restart_cost_no_earlier_backup_its_voucher` in `backup/tests/promises/main.rs` failed without the fix. It has a forgery too, which gets no voucher.

**What it cost.** A label can have a name of zeros in the place of the last backup, which is new in version 4.

**A second reader** checked every reader of the label, and a label that is given up twice, by reading. None takes the name of zeros for a backup, and none vouches for a backup that the store was only restored from. The test was seen to fail with the fix taken out.
