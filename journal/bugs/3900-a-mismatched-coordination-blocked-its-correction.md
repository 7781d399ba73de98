# 3900: a mismatched coordination blocked its correction at twins

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** A coordinator with twins forgot a side, got `INSTRUCTION_MISMATCH`, and got `ID_CONFLICT` for the correction. A client that hung up did too. Format 5 took both.

**The cause.** The fix of 2464 took a logged expiry back only if admission control turned the call away, and that of 3000 made it bar later expiries too.

**The fix.** A call that ends without an answer takes its expiry back, whatever the reason, once nothing that it has sent is on its way. Until format 6 a read barrier says so, and lets a later expiry in. A replica catches up before it holds a logged expiry against a call.

**Which test shows it.** `a_coordination_that_has_forgotten_a_side_can_be_corrected_with_a_fresh_expiry` and `a_coordination_whose_client_hangs_up_takes_back_an_expiry_that_was_still_on_its_way`, each before and after the upgrade.

**What it cost.** A notice for each such call, and a read barrier for each such conflict.

**What is left.** If the replica itself fails, its expiry stands, since its twin cannot tell that from a pause. The conflict names the time to give. Until format 6 it also stands again after 256 other read barriers.

The simulator then found that a full outbox could fail such a call with `OVERLOADED` before its expiry was taken back. It now says `UNAVAILABLE`. The two tests were written with the fix, and only the script was seen to fail without it.

## A full outbox

**Who found it.** The simulator, once its rule on calls again counted a logged expiry, with seeds 180000000032 and 180000001029. It was not shown on real processes.

**The cause.** If the outbox had no room for the notice that takes the expiry back, the call got `OVERLOADED`, which says that nothing was sent. The expiry stood until the node had tried again.

**The fix.** Since `b6bab72b` a logged expiry counts as a send, so such a call gets `UNAVAILABLE`. Both seeds failed before that.

**What is left.** A waiting call sends its note again at every poll until it has read it, which helps to fill that outbox.

## The end of it

All of this went when [the coordination itself was logged](../pending-means-sequenced.md). A mismatched one can still be corrected, as `one_that_has_forgotten_a_side_fails_and_can_be_corrected_with_a_fresh_expiry` shows. One whose client hangs up now stands.
