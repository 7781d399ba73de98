# 361: after the decision timeout is shortened, a restored replica promises too much

**How it showed.** It was found by reading the second fix of [305](305-archive-crowds-out-backups.md), and shown with an object store in memory. A backup at offset 6 had a request undecided, and so needed the log after 2.
The timeout was shortened, and the replica restored that backup and was refused room for another. It then let the log be pruned through 4. By the code, a node reads those votes back only to judge what stolen keys have approved.
If they are gone, it asks for a later backup, as the test of [383](383-a-robbed-node-asked-for-too-late-a-backup.md) shows.

**What caused it.** Only the store that made a backup recorded how far back that needs the log. Without that record, the replica subtracted the present decision timeout. But a request keeps the timeout that it was made under,
which is at most a minute. A replica that had just started reckoned its anchor in the same way.

**How it was fixed.** The catalog holds that offset, and both cases read it from there. The backups no longer know of the timeout. A catalog that is damaged lets none of the log go.

**Which tests show it.** `a_restored_backup_keeps_the_log_that_it_needs_after_the_decision_timeout_was_shortened` in `backup/tests/promises/keeping.rs` failed before the fix.
`a_replica_that_starts_keeps_the_log_that_its_anchor_needed_when_it_was_made` shows the anchor.

**What it cost.** A catalog has one more field, in format version 3. Before its first backup after a start, a replica reads each of its catalogs, which are small, and about 256 at most.

**A second reader** compared the changed tests. They no longer set a timeout, which the code has ceased to use, and the promise that they expect is the same or exact where it was a bound.
