# Bug 833: a restart kept a full store full

**How it showed.** The second reader of the fix of [832](832-a-late-deletion-takes-the-anchor.md#after-a-restart) saw it in the code, and a test of the backups then showed it.
A twin's restore let 200 backups pile up until the store was full, and the archive stopped before the last of them. The replica restarted, and deleted none of them when the twin had finished.

**What caused it.** That fix kept every backup that a replica found at its start until the archive reached the last, for which the archive needed their room.

**How it was fixed.** The anchor is no earlier than the one that the catalogs record. So earlier backups go as usual, with their parts, but for the latest of them.
That one stays in case the anchor's catalog is missing ([831](831-tidying-deleted-a-damaged-anchor.md#a-catalog-that-is-missing-at-a-start)), since it names every part that the anchor shares with older backups.

**Which test shows it.** `a_replica_that_starts_on_a_full_store_deletes_the_backups_from_before_its_anchor`, in `backup/tests/promises/keeping.rs`, failed without the fix.

**What it cost.** Until its anchor is beyond doubt, a replica reads each such catalog before it deletes it.

**A second reader** followed a record that lags, a damaged last catalog and a missing anchor, by reading. In none does the range that is kept begin after the anchor.
