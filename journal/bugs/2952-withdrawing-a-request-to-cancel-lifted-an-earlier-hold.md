# 2952: withdrawing a request to cancel lifted an earlier hold

**Who found it.** An independent, model-run test of the console.

**How it showed.** An offer was entered on hold and matched. Its party asked to cancel, and withdrew the request. The offer settled.

**The cause.** The only way to withdraw a request was to lift the hold.

**The fix.** `AmendOffer` has `withdraw_cancellation`. From format 6 the core notes the revision at which a request put the hold on, and the withdrawal lifts the hold only at that revision. Letting `HOLD_OFF` keep an earlier hold would have broken programs that follow the manual (argued).

**Which test shows it.** `withdrawing_a_request_to_cancel_lifts_only_the_hold_that_the_request_put_on` in `simulator/tests/late_changes.rs`, and `an_offer_is_still_on_hold_after_its_request_to_cancel_is_withdrawn` in a real browser.

**What it cost.** A row for each offer that a request has held. Before `govern upgrade`, or after a further change, a withdrawal always leaves the hold on.
