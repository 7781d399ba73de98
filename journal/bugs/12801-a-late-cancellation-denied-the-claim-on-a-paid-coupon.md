# 12801: a late cancellation denied the claim on a coupon that was paid

**Who found it.** An independent, model-run test of the fixes to events and reopenings.

**How it showed.** A seller that had failed to deliver was paid a coupon. After a rotation, the issuer cancelled the unpaid rest. The seller kept the cash, and `events claims` said that nothing could be claimed.

**The cause.** `e87b91e2` let an event be cancelled after it has paid some holders. The command still refused every cancelled event.

**The fix.** It refuses only if the node heard of the cancellation before `pay_from`. Otherwise it lists the claims, with `is_cancelled`. A party that the event has paid nothing is not shown its own sales, so it is not told to pay.

**What remains.** A buyer's node does not know whether its seller was paid, and must not learn that from the issuer. So after a late cancellation its list says that only sellers which were paid owe. A seller's sums are for the party, so one that was paid on some accounts only is shown the sales of all.

**What it cost.** A field in the command's JSON. A node that hears of a timely cancellation only after `pay_from` gives that conditional list, where it used to refuse.

**Which tests show it.** The script 12801, and `a_claim_on_a_seller_that_was_paid_outlasts_the_events_cancellation`.
