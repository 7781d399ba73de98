# 3947: a cancelled trade was a fail after a second `resume-log`

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** Both sides cancelled before the close. The ledger gave up that history, and then the one that had repeated the cancellations. The final statement listed the trade.

**The cause.** The node went by the latest lost cancellation, which was the repetition.

**The fix.** It goes by the first since the instruction was filed, and from format 6 the log has that ([4103](4103-a-closed-statement-depended-on-the-journal-of-retractions.md)).

**Which test shows it.** `the_resumed_log_says_when_a_lost_history_first_cancelled_a_trade` failed without the fix.

**What it cost.** Nothing more than 4103.
