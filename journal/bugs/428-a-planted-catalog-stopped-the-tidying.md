# 428: a planted catalog stopped the tidying of backups

**How it showed.** It was found by reading, and then in a test. Somebody with a member's credentials for the object store, and none of its keys, stored a catalog's name with a far offset or a later key.
From then on the replica deleted no old backup, silently, and would have filled its folder, also after the credentials had been changed.

**What caused it.** A replica on an old disk must not tidy while a later backup of its own is there. It went by the name alone.

**How it was fixed.** A later catalog that twice fails to open is deleted, as an earlier one is (`backup/src/retention.rs`). That is done only once the node has been at the head of the log.
Before that it may lack a seed, and the catalog may be its own.

**Which tests show it.** `a_catalog_that_was_planted_without_the_keys_does_not_stop_the_tidying` in `backup/tests/promises/keeping.rs` failed without the fix. The test after it shows that a real later backup stays.

**What it cost.** One more read at each tidying while a later catalog is there. Objects of other names or versions are still left alone, so an operator must delete those.

**A second reader** found no way round it, by reading. A real catalog that is copied to a later name does not open there. A name within an abandoned history holds the tidying up only until the next backup, since the sequencer lists those histories, and not the store.
