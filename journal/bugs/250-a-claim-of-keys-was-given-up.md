# 250: a claim of keys was given up, and its replica never made it again

**How it showed.** The simulator found a store that was not what its stream makes, in about one of 300 runs with a rotation just before a disaster. `resume-log` had kept the rotation, and given up the claim that followed it.

**Cause.** The fix of [117](117-a-rotation-to-keys-that-nobody-has.md) files, at a rotation, what the node has found by reading ahead. A store that stood between the two held nothing of the abandoned offsets by its position, and so was kept.
Its replica never claimed again. If the keys had then been given up, it would have differed from its twin.

**Fix.** The row says at which offset the fate of the keys was decided. If that is abandoned, the node reads ahead and claims again. If the outcome is then the other one, it sets its store aside, and restores a backup from before the rotation or after the resumption.

**Test.** `a_claim_that_was_lost_with_its_history_is_made_again_and_no_store_outlives_another_outcome` in `simulator/tests/governance.rs` failed without the fix.

**Cost.** Two more offsets in that row.

**A second reader** saw the test fail with the second search taken out, and followed a hold, a restart and twins at different positions through the code without finding a fault.
