# 2653: a cancelled offer was matched after `resume-log`

**Who found it.** An independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** An offer had been answered `CANCELLED`. After `resume-log` it was matched and on hold, and its replacement stayed unmatched.

**The cause.** The node kept only the request to cancel. That ends an offer while it is unmatched, and the counterparty's node can bind a match by itself.

**The fix.** The node also keeps that the offer has ended. If the resumed log has matched it, the node cancels its instruction, which frees the other offer.

**Which test shows it.** `a_cancelled_offer_that_the_resumed_log_has_matched_is_cancelled_again_and_frees_the_other`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** A second entry among the retractions for each cancelled offer. The first stays, since earlier builds read only that. After `resume-log`, an offer that showed as pending can be unmatched again.
