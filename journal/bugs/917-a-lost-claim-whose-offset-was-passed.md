# Bug 917: a lost claim of keys was not made again once its offset had been passed

It is what was left of [916](916-a-claim-of-keys-in-doubt.md).

**How it showed.** A replica's store stood between a rotation and the claim that it had read ahead to. The log forked just there, with a slow clock, and the replica followed the other branch past the claim's offset before any order had put that in doubt.
It never claimed again, and would have differed from its twin if governance had then given those keys up. In a sibling, the kept branch gave the keys up before the lost claim's offset.

**What caused it.** The row has the offset at which the fate of the keys was decided, but not on which branch.

**The wrong guess** was that the row needs the epoch, since a search only reads ahead and misses what the node has passed. The node need only look before it passes.

**How it was fixed.** A fate is provisional while its offset is ahead of the store. Each batch is searched before it is applied (`FateSearch::confirm`). If it has a decision, that replaces the old one, and the node gives up its store if the two differ.
If the batch passes the offset without one, or the log's head is short of that offset, the node searches and claims again. No format changes. A whole new search at every subscription was not built, because each search ends with a new subscription.

**Which tests show it.** `a_lost_claim_is_made_again_by_a_node_that_has_passed_its_offset_on_the_other_branch`, in `simulator/tests/governance.rs`, was the expected failure. The test after it covers the sibling. Both fail with that search taken out.
