# 4003: an offer that expired unmatched ended the seller's

**Who found it.** An independent test of offers and dates.

**How it showed.** A buyer's offer expired unmatched while the seller's node was down. On its return the seller's offer expired too, a day early, and was a fail in the seller's statement alone.

**The cause.** A deliverer counts as matched once it reads the receiver's allegement, and a receiver only once it has the answer.

**The fix.** If the instruction expires and the log has neither the deliverer's answer nor an attempt, there was no match. The offer is unmatched again under a new id, or expires as an unmatched one if its own time is over.

**Which test shows it.** `an_offer_to_deliver_outlives_one_to_receive_that_expired_without_its_answer` failed without the fix.

**What it cost.** It needs format 6. The seller's stream shows the offer as pending in between, as it does when a cancellation overtakes a match.
