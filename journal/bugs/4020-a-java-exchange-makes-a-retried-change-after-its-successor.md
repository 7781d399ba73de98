# 4020: a Java exchange made a retried change after its successor

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** One exchange asked to cancel an offer and then withdrew that request. A quota turned the first call away once. Both were answered as done, but the request stood.

**The cause.** The fix of 3943 let the next change go after any answer, even one that would be retried. A hold or a request to cancel names no revision, so nothing refused its late retry.

**The fix.** Only a change that names a revision may be overtaken, since the log then refuses its retry. Any other keeps its successor waiting until it has ended.

**Which test shows it.** `releaseWaitsForTheRetryOfTheHoldBeforeIt`, which failed without the fix.

**The cost.** A change waits for the retries of a hold of the same instruction.
