# Bug 125: two replicas stay halted after an outage of the object store

A second reader of the fix for [121](121-a-snapshot-with-memory-votes-at-once.md) found it.

**How it showed.** On the cores, one replica of three and one participant's node were down. The object store was away for 4 s, and a follower was then paused for a second. Ordering stayed halted when the store came back,
though the draft of the documents said that it would go on.

**What caused it.** The store's last note was older than the log's last 3 s, so it could not vouch, and only a leader writes notes.

**What was done.** The halt is meant, and the documents now say what ends it. The follower that was paused sees just what it would see if the leader had committed with the third replica meanwhile, and had then been put back to a snapshot.
The store knows nothing of that time, and the node that is down may have read the commit. To go on would bring 121 back, which was worse. The halt ends when that node is back, or when the third replica is back or has been replaced,
as the halt after a restart does.

The same reader saw that a candidate held the store's note against the entries that it had applied, which just after a start are none. A stale note then vouched for any log. It is now held against the whole log.

**Which tests show it.** `two_replicas_that_nobody_can_vouch_for_go_on_once_the_third_has_been_replaced`, in the sequencer's crate, shows the halt and the way out.
`the_store_is_held_against_a_candidates_whole_log_and_not_what_it_has_applied` failed before the change.

**What it cost.** That halt, which takes four faults together.
