# 7200: a request to cancel outlasted its lost withdrawal

**Who found it.** An independent, model-run test of recovery.

**How it showed.** A seller asked to cancel a matched offer, and withdrew that. `resume-log` kept the request and lost the withdrawal. The buyer's request alone then cancelled both offers for good. No money moved.

**The cause.** [The freeze](../freezing-after-a-resumption.md) stopped consent to settle. But a request to cancel is consent too, and the model had no second side.

**The fix.** Requests from before a resumption lapse at both nodes, when each next looks at the offer, and leave their holds. No advice is needed, since both nodes read the same record, and none is sent before that look.

**Which test shows it.** `a_request_to_cancel_from_before_a_resumption_lapses_and_leaves_its_hold`.
