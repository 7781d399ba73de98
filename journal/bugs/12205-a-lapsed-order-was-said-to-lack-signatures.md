# 12205: a lapsed order was said to lack signatures

**Who found it.** An independent, model-run test of the operator's tools.

**How it showed.** `sign` signed a retirement that had lapsed, and `submit` said `NOT_APPROVED`.

**The cause.** Only changes were checked for a lapse, and a replica gives one answer for both faults.

**The fix.** `show` and `sign` compare an order's term with the clock. `submit` does so only once the replicas have refused, so that their clocks decide, and an order that was cut short can still be finished.

**Which tests show it.** The script 12205, and `an_order_that_has_lapsed_is_said_to_have`.

**What it cost.** A governor whose clock is far ahead cannot sign an order.
