# Bug 331: an abandoned backup under rotated keys stopped all tidying

**How it showed.** It was found by reading. In the test, a rotation was given up with its history, and the replica then kept every backup that it made.

**What caused it.** A backup under later keys outranks any under earlier ones, and a replica deletes nothing while its own last backup is outranked. Only a restore knew which histories had been abandoned.

**How it was fixed.** The writer is now given the abandoned ranges that the sequencer lists. Their catalogs outrank nothing, and a tidying deletes the replica's own once it has a later backup.

**Which tests show it.** `a_backup_under_keys_of_an_abandoned_history_does_not_stop_the_tidying`. This was seen to fail without the fix.

**What it cost.** Backups of an abandoned history go sooner than they did. The store in `data/abandoned` remains as evidence.
