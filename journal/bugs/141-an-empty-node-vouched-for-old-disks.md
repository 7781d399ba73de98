# Bug 141: a node that had read nothing vouched for old disks

**How it showed.** On the cores, the sequencers came back on old copies while the object store was away, and the member that had read further came back on an empty disk. The log went on without a commit that the store knew of.

**What caused it.** The leader counted a node as a witness as soon as it connected, though it showed no position. By reading, so did the short connections on which a starting node with a sound disk asks the log about its keys.

**How it was fixed.** A connection without a position vouches for nothing, unless the log has never had a leader, when no node can have one.

**Which test shows it.** `a_node_that_has_read_nothing_does_not_vouch_for_old_disks`, in the sequencer's crate, failed before the fix. `a_log_that_went_on_while_the_object_store_was_away_halts_when_it_is_back` had empty members
stand in for members that were rolled back, and now rolls them back.

**What it cost.** If most sequencers restart while the store is away and a node has an empty disk, the ledger waits for the store. That node needs it anyway.

**A second reading** found nothing more. An outbox shows no position unless it has one, so an empty node vouches in no election either. The changed test still needs the late halt, and the same branch to be kept.
