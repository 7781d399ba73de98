# 762: the first backup after a twin's held the whole log while the store was full

**How it showed.** It was found by reading the fix of [704](704-a-backup-at-a-start-held-the-whole-log.md), and then shown in a test of the backups. A replica restored its twin's backup, took its own before it had applied a batch, and was then refused room. It promised nothing.

**What caused it.** The fix took the offset from which the log is needed only from a catalog of the replica's own.

**How it was fixed.** It takes it from whichever backup the store was last at (`store_catalog` in `backup/src/writer.rs`).

**Which test shows it.** `nor_does_one_that_is_taken_at_a_start_from_a_twins_backup` in `backup/tests/promises/keeping.rs` failed without the fix.

**What it cost.** One more read for such a backup. If that catalog is damaged, or the twin has deleted it meanwhile, the new one still says zero, which holds the log and loses nothing.

**A second reader** found no fault, by reading: a store needs no more of the log than the backup that it was restored from. The test was seen to fail with the fix taken out.
