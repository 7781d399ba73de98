# Bug 113: a short stop destroyed a replica's longer history

**How it showed.** One replica kept a week of history and its twin a few seconds. The first was stopped for longer than `archive_ms`. It found the log pruned, restored its twin's
backup, and from then on answered `HISTORY_PRUNED` for a receipt that was less than a minute old.

**What caused it.** Either replica's backup lets the log be pruned for both, but each backup held only the history that its own replica kept.

**How it was fixed.** Each replica publishes its `history_seconds` as an empty object in `periods/`, which stays while it is down. A sweep removes only what is older than the longest
of the member's periods, so every backup can stand in for every replica. The sweep also works out the horizon of the node's own period, and the desk treats what is before that as pruned:
holdings, updates, receipts, outcomes and the changes of instructions.

**Which test shows it.** `a_replica_keeps_its_longer_history_though_it_restores_the_backup_of_a_forgetful_twin` failed before the fix. It also checks that the twin still says `HISTORY_PRUNED`.

**What it cost.** The replica with the shorter period needs as much disk as its twin. After a restart it shows the longer history until its first sweep. A node that has not reached
the object store since it started removes no history. Each node makes a few more requests a minute. The period of a replica that is gone for good counts until an operator deletes its object.
