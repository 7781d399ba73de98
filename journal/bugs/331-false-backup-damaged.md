# Bug 331: `BACKUP_DAMAGED` was raised though nothing had harmed the store

**How it showed.** Under `bench --random-faults --replicas 2`, nodes twice named a missing catalog. Those runs were not kept, so it is not known which of the two causes below they met. Both were reproduced in tests.

**What caused it.** An old disk names the backup that it last made, which its replica may have tidied away since. And a restore can choose a twin's backup just before the twin deletes it in favour of a later one.

**How it was fixed.** A catalog that is no longer listed, while a later one of the same replica is, has been superseded and is no damage. The writer takes a new backup without an alarm, and the restore chooses again. A missing catalog that has no successor is reported as before.

**Which tests show it.** `an_old_disk_whose_backup_has_been_tidied_away_raises_no_alarm` and `a_backup_that_a_twin_replaces_just_as_it_is_restored_is_no_damage`. This was seen to fail without the fix.

**What it cost.** A restore lists the catalogs once more for each backup that fails it.
