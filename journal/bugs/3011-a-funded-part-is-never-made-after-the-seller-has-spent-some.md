# 3011: a funded part was never made after the seller had spent some

**Who found it.** An independent, model-run test of the participant's core.

**How it showed.** The seller had 40 of 100 left, and the buyer could pay for those. Both offers expired with nothing settled.

**The cause.** The release of the whole stood. The buyer could not pay for that, so its node made no attempt that would have used it up.

**The fix.** While a release is out, the timer of the split goes on comparing it with the holdings. If they no longer cover it, and do cover a part, the node releases again.

**Which test shows it.** `a_deliverer_that_has_spent_some_of_what_it_released_delivers_the_rest`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** It needs format 6. Each released part has a row. Each such offer has a timer every 2 to 60 s, which sends nothing unless the holdings have fallen.
