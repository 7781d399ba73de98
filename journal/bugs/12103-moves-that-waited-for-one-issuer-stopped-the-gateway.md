# 12103: moves that waited for one issuer stopped the whole gateway

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** With a registrar down and 6,200 `OWNI` queued, the release of an unrelated delivery was not carried out, and that expired.

**The cause.** A move keeps its place while it waits for its issuer, and all instructions, releases and priorities shared 2,048 places. The fix of [10404](10404-moves-were-rejected-for-a-wait.md) made that wait unbounded.

**The fix.** Moves have a lane of their own. Giving the place up while waiting would leave the number of calls under way without a bound.

**Which test shows it.** `moves_that_wait_keep_no_other_task_from_beginning`.

**What it cost.** Up to 2,048 more tasks under way. That many moves for an issuer that is down still hold up the moves for other issuers, until it is back.
