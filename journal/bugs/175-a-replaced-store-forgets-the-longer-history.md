# Bug 175: a replaced object store forgot a twin's longer history

**How it showed.** The object store was replaced while the replica with the longer history was down, and its twin restarted. The twin removed what only the other kept. The other then restored the twin's backup,
and answered `HISTORY_PRUNED` for a trade of a minute ago. In a longer run, a twin went on pruning by its own period although the other's was back in the store.

**What caused it.** There were two causes, both in the fix of bug 113. The periods were only in the object store and in memory. And a replica compared periods through a guard of its own, which remembered the replica's
mark. The backups delete all but their two newest marks, so after two backups that guard took the store for an older copy, for good. With the default settings a busy replica thus compared periods once in a run.

**How it was fixed.** A replica records all of the member's periods in a row of its store as soon as it learns them, so they come back with any backup. What the object store lists for a replica replaces what the row says,
and otherwise the row counts. A guard now misses its writer's last mark only if it has written marks itself. It still refuses a store whose marks have fallen.

**Which tests show it.** `a_twins_longer_history_outlasts_the_object_store_and_the_forgetful_replicas_disk` runs on real processes, and
`a_replica_learns_of_a_twins_new_period_however_many_backups_it_has_taken_since_it_last_asked` shows the second cause. Both failed before the fix. The script 175 holds.

**What it cost.** The store has one more row. To retire a replica's period, an operator now renames its object and does not delete it.
A replica that loses its disk and all of the member's backups at once, while its twin is down, still cannot know the twin's period. It can go on only if the log has never been pruned.
