# 2004: an empty 404 passed for a missing object

**Who found it.** A [second reading](../reviews/review-keeping-data.md), as a lead.

**How it showed.** A server on loopback answered a read with 404 and no body, as a gateway may. The node took that for the store's word that the object is missing. No loss was staged from that.

**The cause.** An answer to `HEAD` has no body, and the allowance for that held for every method.

**The fix.** An answer to `GET` must name `NoSuchKey`. Any other is a failure, which is tried again.

**Which test shows it.** `no_failure_passes_for_a_missing_or_a_short_object` has that answer now, and failed without the fix.

**What it cost.** A proxy that strips the bodies of errors can no longer stand before the store.
