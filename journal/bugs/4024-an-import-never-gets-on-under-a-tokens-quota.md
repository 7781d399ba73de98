# 4024: an import never got on under a token's quota

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** With more holders than the token's burst has calls, every run ended with `QUOTA_EXCEEDED` before it had issued anything.

**The cause.** The check of consent makes one call for each holder, and did not wait for the quota.

**The fix.** Its reads and grants wait for the quota, as grants already did for the node's queue. Having only the listings wait made the script hold, but with a smaller burst the search for the next ids failed in the same way.

**Which test shows it.** `an_import_for_more_holders_than_a_tokens_burst_waits_for_the_quota`, which failed without the fix.

**The cost.** None.
