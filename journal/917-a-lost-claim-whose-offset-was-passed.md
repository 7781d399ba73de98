# Bug 917: a lost claim of keys is not made again once its offset has been passed

**This bug is open.** It is what is left of [916](916-a-claim-of-keys-in-doubt.md).

**How it shows.** A replica's store stands between a rotation and the claim that it has read ahead to. The log forks just there, with a slow clock, and the replica follows the other branch past the claim's offset before any order has put that in doubt.
It never claims again. By reading, it differs from its twin if governance then gives those keys up.

**What causes it.** The row has the offset at which the fate of the keys was decided, but not on which branch.

**What was considered.** A search only reads ahead, so it would miss a claim or a surrender of the keys that the node has passed, and could decide wrongly for one that stands. The row would need the epoch too, which changes its format. That has not been tried.

**Which test shows it.** `a_lost_claim_is_made_again_by_a_node_that_has_passed_its_offset_on_the_other_branch`, in `simulator/tests/governance.rs`, is expected to fail.

**A sibling, known by reading only.** A replica's keys were given up at an offset in doubt on the lost branch, and earlier on the kept one, and its store stands between the two. The search of 916 cannot see the surrender that it has passed.
If the replica lacks those keys, it waits for the next change of the roster.
