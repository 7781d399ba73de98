# 3627: a cancelled trade was a fail after `resume-log`

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Both sides cancelled, the day closed, and the ledger gave up that history. The final statement then listed the trade as `UNSETTLED`.

**The cause.** The cancellations are made again after the close, and the statement went by that offset.

**The fix.** `GetInstruction` gives the first offset from the node's record of retractions, and the statement goes by it. The log alone says only that a cancellation is a repetition, so going by that would have dropped the fail of one that came after the close (argued).

**Which test shows it.** `a_cancellation_in_lost_history_keeps_its_side_of_the_close`.

**What it cost.** Nothing.

**What is left.** Until `govern upgrade`, a replica that has no record of the cancellation goes by the repetition. From then on the log has the offset ([4103](4103-a-closed-statement-depended-on-the-journal-of-retractions.md)).

**Known issues that it leaves:** [4494](4494-a-cancelled-trade-is-a-fail-at-a-replica-without-its-record.md). That shows under format 6.
