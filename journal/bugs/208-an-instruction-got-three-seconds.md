# 208: after a pause, an instruction without an expiry got 3 s

**How it showed.** A replica that had been paused for 27 s took an `Instruct` with no expiry, and recorded one that was 3 s away. The id then closed for ever, before the counterparty came.

**What caused it.** The default was 30 s from how far the replica had read.

**How it was fixed.** The default counts from the latest time that the log is known to have reached. If that is more than 3 s behind the node's clock of [201](201-a-repeat-said-refused-of-a-commit.md), the call fails with
`UNAVAILABLE` before anything is sent. The expiry does not count from the clock itself, because a twin's refusal relies on no default being later than the log's time and 30 s. This holds for `Submit` and `Coordinate` too.

**Which test shows it.** `a_node_that_was_paused_gives_no_instruction_a_short_expiry` in `harbourline/tests/api/lagging.rs` got 24 s without the fix. The script 208 holds.

**What it cost.** A call without an expiry is turned away while the node has heard nothing for 3 s, even if it only repeats a trade that is decided. An instruction can still get as little as 27 s. A machine whose monotonic
clock stood still while it slept cannot tell that it lags until it hears from the leader.
