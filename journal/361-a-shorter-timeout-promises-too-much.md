# 361: after the decision timeout is shortened, a restored replica promises too much

**This bug is open.**

**How it shows.** It was found by reading the second fix of [305](305-archive-crowds-out-backups.md), and shown with an object store in memory. A backup at offset 6 had a request undecided, and so needed the log after 2.
The timeout was shortened, and the replica restored that backup and was refused room for another. It then let the log be pruned through 4. By the code, a node reads those votes back only to judge what stolen keys have approved.
What it does if they are gone has not been run.

**What causes it.** Only the store that made a backup records how far back that needs the log. Without that record, the replica subtracts the present decision timeout. But a request keeps the timeout that it was made under,
which is at most a minute. A replica that has just started reckons its anchor in the same way.

**What would fix it.** The catalog could hold that offset. Or the replica could take the longest timeout that there has ever been, as the core does when it looks for its flights. That is in a table which a store under
restoration may have yet to fetch, and the backup loop must not wait for it. Neither has been tried.

**Which test shows it.** `a_restored_backup_keeps_the_log_that_it_needs_after_the_decision_timeout_was_shortened` in `backup/tests/promises/keeping.rs` is expected to fail.
