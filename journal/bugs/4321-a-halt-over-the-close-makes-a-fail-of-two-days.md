# 4321: a halt over the close makes a fail of two days

**Who found it.** An independent, model-run test of the connectors.

**How it shows.** If the sequencers are down over the close, a third side lists one expiry as a fail of two days.

**Cause.** The window of 5 s in the fix of 3842 runs out while the log stands still.

**Fix.** That of [4104](4104-an-expiry-that-a-node-passes-on-late-is-a-fail-of-two-days.md). The third side's statement keeps `UNSETTLED`, and the next lists no fail.

**Which test shows it.** Its script. That asked for `EXPIRED` at the third side too, and now asks for exactly one fail, on the day of the close.
