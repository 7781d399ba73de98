# 398: a rotation that came back after `resume-log` left its member without a backup

**How it showed.** In the test of the backups, a member had rotated its keys in a history that was given up, and the rotation was made again. It could then restore nothing, so it needed the whole log or its operator's word.

**Cause.** The fix of [415](415-what-was-taken-back-counted-again.md) brings the rotation back, but the backups under its keys are of the abandoned history. The earlier ones are under retired keys, and had no voucher.

**Fix.** A writer remembers the names of the catalogs that its own store has named. After a rotation it stores a [voucher](314-routine-rotation-strands-a-wiped-node.md) from the new keys for each that is still there. A name has the
hash of its catalog, so no forgery gains by that. At first that included one that the store was only restored from, which was [bug 465](465-a-restored-forgery-gets-a-voucher.md).

**Test.** `a_backup_from_before_an_abandoned_rotation_is_restored_under_its_keys_and_no_forgery_is` in `backup/tests/promises/main.rs`. It fails without those vouchers. It was run on real processes for [284](284-a-restart-forgot-which-backups-were-its-own.md).

**Cost.** After each rotation, one listing and an empty object for each backup that is kept, before the next promise. At first the names were only in memory, which was [284](284-a-restart-forgot-which-backups-were-its-own.md).
