# 3501: a side that instructed later saved past the coordinator's deadline

**Who found it.** An independent test of the fixes to netting.

**How it showed.** A buyer's node saved its cash until a matched, funded trade had expired.

**The cause.** The coordinator told its time limit once, and a side that had not instructed yet dropped it.

**The fix.** The coordinator forgets what it has told when a side first alleges to it, and at the first attempt. Those are the two moments from which a side keeps a limit.

**Which test shows it.** `a_side_that_instructs_late_saves_no_cash_past_the_coordinators_deadline`. We have not seen this fail without the fix.

**What it cost.** At most one more message for each side.
