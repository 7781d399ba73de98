# 10300: a lost seed stranded a coupon, or a bond's principal

**Who found it.** Two independent, model-run tests on real processes: one of custody, and one of the operator's tools (10502).

**How it showed.** A holder gave up an announced seed as the manual says, and traded again. A payment that had fallen due meanwhile was never made, and no call recovered it.

**The cause.** A payment's terms go to the holder once, with its record. That counted as told once the log had it, although it had gone to keys that nobody had.

**The fix.** From format 8, giving keys up has every node tell that member all again, and so does the upgrade for keys that were given up earlier. See [telling a member again](../telling-a-member-again.md).

**What it cost.** Two tables, and a kind of timer. The payment comes 10 s after the keys are given up, at the earliest.

**Which tests show it.** The script 10300, a second that strands a payment under the release of format 7 and then upgrades, and `a_coupon_and_a_principal_that_fell_due_meanwhile_are_paid_once`.
