# 3403: a cancelled offer has expired after `resume-log`

**Who found it.** An independent, model-run test of the fixes to recovery.

**How it showed.** A cancellation was lost with the log. While the offer's node was away, the counterparty matched it and ran out of time. It ended as `EXPIRED`. Nothing moved.

**The cause.** The resumed log has the expiry before the node can make the cancellation again, and an offer that has ended stays so.

**The fix.** From format 6, a notice puts the cancellation in the place of such an expiry, for instructions as for offers. That had been rejected because the stream would show two ends. But no replica answers between the loss and its member's account, so the stream's row can be replaced unseen. Reading the log as if the offer had been cancelled would have made twins diverge.

**Which test shows it.** `what_was_cancelled_stays_so_although_it_expires_before_its_node_is_back` failed without the fix.

**What it cost.** A notice for each such cancellation, and a search through its party's changes since the loss. The counterparty's own instruction has still expired.
