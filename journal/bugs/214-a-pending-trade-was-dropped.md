# 214: a paused node answered `PENDING` and dropped the trade

**How it showed.** A node that had been paused for 20 s answered `PENDING` to a call that did not wait. The trade never reached the log, although the node did not crash and the expiry was a minute away.

**What caused it.** A send lapses ten seconds after the offset from which it was made, so that the sequencer's memory of its tag covers it. After the pause it had lapsed before it left. A call that waits sends again, but nobody did for one that had been answered.

**How it was fixed.** The node already saw a coordination into the log after it had answered. It now does so for every request that it has called pending, until the request is sequenced or expires.

**Which test shows it.** `a_trade_that_a_paused_node_has_called_pending_reaches_the_log` in `simulator/tests/hostile/lagging.rs` failed without the fix. The script 214 holds.

**What it cost.** A call that does not wait keeps its place at the node until its request is in the log. If a recipient's keys are rotated before the second send, the node cannot send what was sealed for the old ones, and the
trade is refused at its expiry unless the client sends it again.
