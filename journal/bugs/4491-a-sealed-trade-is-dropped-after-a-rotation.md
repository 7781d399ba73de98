# 4491: a sealed trade is dropped after a rotation

**Who found it.** It was left by the fix of [2306](2306-a-pending-trade-was-dropped-by-a-rotation.md), and a model-run test of such remainders showed it.

**How it shows.** A sealed trade's first send was lost, and a counterparty's keys were rotated. An hour later, and long before its expiry, it no longer reached the log.

**The cause.** The old keys count for ten minutes, and only the client can seal the trade again.

**This bug is open.** No further fix has been tried.

**Which test shows it.** `a_sealed_trade_whose_first_send_was_lost_goes_out_again_until_its_expiry`, which is expected to fail. It was not run on real processes.
