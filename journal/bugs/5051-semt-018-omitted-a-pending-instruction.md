# 5051: semt.018 omitted a pending instruction

**Who found it.** A model-run test of the connectors.

**How it showed.** A matched delivery was due and short of bonds. The seller's semt.018 was marked complete, and had no entry.

**The cause.** The gateway listed only offers.

**The fix.** [It also lists each leg of securities of each open instruction](../iso-reports-of-every-trade.md), but for those that offers have filed.

**Which test shows it.** `an_instructed_delivery_is_pending_and_then_confirmed_and_posted_against_its_payment`, and its script.
