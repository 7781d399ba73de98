# 2307: offers that both sides had extended expired at the old time

**Who found it.** An independent, model-run check of clients' records against the promises, on `85bf3a9d`.

**How it showed.** With the registrar down, an extension that crossed the match never reached the seller's node.

**The cause.** The node owed a new allegement, but put the attempt first, and parked the case for the silent issuer. A turn at the funds or a burst could hold it up in the same way.

**The fix.** An allegement that corrects a deadline goes before all else, and is not paced.

**Which test shows it.** `an_extension_that_crosses_the_match_reaches_the_counterparty_while_an_issuer_is_silent`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** Nothing. If the extending node itself is away until the old deadline, the offers still expire, and both say so.
