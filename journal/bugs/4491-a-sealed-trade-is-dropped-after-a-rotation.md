# 4491: a sealed trade is dropped after a rotation

**Who found it.** It was left by the fix of [2306](2306-a-pending-trade-was-dropped-by-a-rotation.md), and a model-run test of such remainders showed it.

**How it shows.** A sealed trade's first send was lost, and a counterparty's keys were rotated. An hour later, and long before its expiry, it no longer reached the log.

**The cause.** The old keys count for ten minutes, and only the client can seal the trade again.

**The fix.** [No trade is called pending before it is sequenced](../pending-means-sequenced.md). Its call is still open, so it gets `STALE_REGISTRY`, and the client seals again.

**Which test shows it.** `a_sealed_trade_that_a_rotation_keeps_from_the_log_is_never_called_pending`. It was not run on real processes.
