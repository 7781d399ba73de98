# 5050: semt.017 called an instructed delivery against payment free

**Who found it.** A model-run test of the connectors.

**How it showed.** 100 bonds left against USD 99.50, in one instructed trade. The seller's semt.017 said `FREE`, and had no amount.

**The cause.** The gateway found a payment only if an offer named its currency.

**The fix.** [Cash pays for the securities that move the other way between the same two parties](../iso-reports-of-every-trade.md).

**Which test shows it.** `an_instructed_delivery_is_pending_and_then_confirmed_and_posted_against_its_payment`, and its script.
