# 2204: an offer that showed as unmatched could not be cancelled

**Who found it.** An independent, model-run test of offers, dates and netting, on `85bf3a9d`.

**How it showed.** With the seller's node down, the buyer's offer showed as unmatched, and `CancelOffer` only put it on hold.

**The cause.** Cancelling went by the bond, and the state by the instruction, which is unmatched until the counterparty has alleged.

**The fix.** Both go by `OfferRecord::is_matched`. An offer to receive can be cancelled until the deliverer has answered. The deliverer had the same fault after an aborted attempt, and its offer now shows as pending there. Letting that one cancel would undo a match that the receiver may have been shown.

**Which test shows it.** `an_offer_to_receive_that_shows_as_unmatched_is_cancelled_while_the_deliverer_is_away`, in `simulator/tests/offers.rs`, failed without the fix. So did the test after it.

**What it cost.** It needs format 6.
