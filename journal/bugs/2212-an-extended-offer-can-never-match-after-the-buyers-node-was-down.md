# 2212: an extended offer never matched after the buyer's node was down

**Who found it.** An independent, model-run test of offers, dates and netting, on `85bf3a9d`.

**How it showed.** The seller's offer stayed unmatched beside a new offer with the same terms.

**The cause.** Catching up, the buyer's node used up the trade's id. Its withdrawal went by the seller's old deadline, and was dropped unsent.

**The fix.** An advice that still offers a used id is answered with a withdrawal that lasts as long as that offer. An unmatched offer is alleged again and again, so this also mends a withdrawal that found no room. A pairing also notes an extension.

**Which test shows it.** `a_delivery_that_was_extended_while_the_receiver_was_away_matches_its_next_offer`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** It needs format 6. The sequencer takes one such answer for an id in each of its windows.
