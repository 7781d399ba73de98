# 2603: beyond 16,384 offers, the wrong price was matched

**Who found it.** An independent, model-run test of size, load and limits, on `85bf3a9d`.

**How it showed.** An offer for 9,952 with a tolerance paid 9,950, although one for its exact amount stood.

**The cause.** The closer offer had found no room, and the node took the best of those that it had kept.

**The fix.** While offers may have been dropped, it takes a kept one only for the exact amount. Otherwise it asks, and the deliverer's node answers with its closest.

**Which test shows it.** `the_closest_amount_is_matched_although_its_offer_found_no_room`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** It needs format 6. Such a match takes two more messages.
