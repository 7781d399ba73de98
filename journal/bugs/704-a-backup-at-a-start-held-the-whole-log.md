# 704: a backup that was taken at a start held the whole log while the store was full

**How it showed.** It was found by reading, and then shown in a test of the backups. A replica restarted, took a backup at once, and was then refused room. It promised nothing, so the log could not be pruned to make room, as in [305](305-archive-crowds-out-backups.md).

**What caused it.** A catalog says [from where it needs the log](361-a-shorter-timeout-promises-too-much.md). A node knows that only once it has applied a batch, and until then it wrote zero.

**How it was fixed.** Such a catalog takes the offset of the one before it, since a later state needs no more of the log than an earlier one (`store_catalog` in `backup/src/writer.rs`).

**Which test shows it.** `a_backup_that_is_taken_at_a_start_needs_no_more_of_the_log_than_the_one_before` in `backup/tests/promises/keeping.rs` failed without the fix.

**What it cost.** One more read for such a backup.

**A second reader** found that the same held for the first backup after a twin's, which was [762](762-a-backup-after-a-twins-held-the-whole-log.md).
