# 2458: a client's offset went back

**Found by** an independent, model-run test of the clients.

**How it showed.** After a move to a twin that lagged, `balances(exactly=client.offset())` lacked the client's own trade.

**Cause.** `GetOffset` takes no minimum, and no library checked its answer.

**Fix.** All three ask again until it is not behind. Rust's `trades_in_flight` and `look_up_as_read` had the same gap. Reading the time for
a deadline still waits for nothing.

**Test.** Those of [2453](2453-a-repeat-showed-a-cancelled-order-as-open.md). The tester's script holds.

**Cost.** `offset` can now wait, like any other read.
