# 2451. The Java exchange retried a release over a later hold

**Found** by an independent, model-run test of the clients.

**How it showed.** A release through `exchange` lost its answer, and the library sent it again after a new hold. The trade settled.

**The cause.** `Exchange` resent each call as it was given, and only `amendInstruction` and `amendOffer` tied theirs.

**The fix.** Both ways pass through `Ties`, which adds what [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md) needs before the first try.

**Which tests show it.** `ExchangeTiesTest` in the Java client.

**What it cost.** `exchange` reads one revision after another before it sends amendments other than holds.
