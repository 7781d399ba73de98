# 3434: a withdrawn cancellation stood again after `VOID`

**Who found it.** An independent, model-run test of the gateway.

**How it showed.** A request to cancel, a release and a hold came again. The request stood, and the buyer cancelled alone.

**The cause.** The release was answered from memory, because a hold had followed it.

**The fix.** Such a release does all but lift the hold. It withdraws the request unless another has followed.

**Which test shows it.** `a_void_release_keeps_its_place_among_holds_and_cancellations_under_any_id`. It was written with the fix, and only the script was run without that.

**What it cost.** It needs a node that knows `withdraw_cancellation`. At any other, the release is rejected.
