# 3028: a client could not hold or cancel after `resume-log`

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A Python program had read its balance in seconds that the ledger later gave up. Every hold and cancellation then failed with `OFFSET_ABANDONED`, and the bonds left.

**The cause.** The libraries gave the last offset that they had seen as `min_offset` of those calls too, and never lowered it.

**The fix.** The node does not refuse a hold, a new deadline or a cancellation for an abandoned minimum, which also mends older clients. Python and Java fail one read, so that the program hears of the loss, and then go back to `earliest_offset`.

**Which test shows it.** `a_client_that_has_seen_a_lost_history_holds_and_cancels` in `harbourline/tests/api/retractions.rs`, and a test of the reads in Python and in Java.

**What it cost.** Nothing.
