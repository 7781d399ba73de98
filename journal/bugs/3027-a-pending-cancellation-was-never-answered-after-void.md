# 3027: a pending cancellation was never answered after void

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A request that had got `PdgCxl` in lost history got no final sese.027.

**The cause.** The gateway dropped the requests of the lost time, although the node makes them again.

**The fix.** They go on waiting. One whose final answer is void waits again.

**Which test shows it.** `a_cancellation_that_was_pending_in_lost_history_gets_its_final_answer`.

**What it cost.** Nothing.
