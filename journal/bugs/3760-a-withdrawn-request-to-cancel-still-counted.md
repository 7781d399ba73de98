# 3760: a withdrawn request to cancel still counted

**Who found it.** The simulator's rule that both ends agree, in seed 180000002236. It has not been shown on real processes.

**How it showed.** A party asked to cancel a matched offer, and withdrew that. The counterparty's node went on showing the request, so the counterparty could cancel the trade alone.

**The cause.** A request to cancel is urgent, and can overtake an earlier advice. The counterparty passes that advice over, since its revision is older, but the sender notes it as the last thing told.
If the request is withdrawn before a correction is in the log, the sender believes that there is nothing to tell.

**The fix.** A change of a bound offer that makes or withdraws a request to cancel always takes an advice along.

**Which test shows it.** `a_request_to_cancel_is_withdrawn_at_both_ends_although_it_overtook_an_advice`, in `simulator/tests/agreement.rs`. Without the fix one offer was cancelled, and the other unmatched.
In one build, the seed failed without the fix and passed with it. It has since come to draw another run.

**What it cost.** One more advice in that rare case. No format changes, and a node of format 5 reads it, but still has the bug as a sender.
