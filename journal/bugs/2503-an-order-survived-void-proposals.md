# 2503: a signed order survived `void-proposals`

**Who found it.** An independent test of the operator's tools, at `85bf3a9d`.

**How it showed.** Two of three governors signed a sequencer's retirement, and then voided all proposals. The third submitted it, and it was obeyed.

**The cause.** An order goes straight to the replicas, and its digest named nothing that a voiding changes.

**The fix.** From format 6 on, each replica counts the changes that void all proposals, and an order's serial includes that count. So the replicas refuse it, whatever program brings it, and no message changes its shape.
Under formats 4 and 5 the serial must be what an earlier build expects, so the fix waits for `govern upgrade`. An order to resume the log is left as it was: it names one loss, and nothing can be voided while the log is halted.

**Which test shows it.** `an_order_that_was_signed_before_all_proposals_were_voided_is_not_obeyed`.

**What it cost.** A proposed retirement now also goes stale after a change of keys, governors or format, as the manual says of every proposal.
