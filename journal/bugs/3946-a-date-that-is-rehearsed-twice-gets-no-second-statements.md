# 3946: a date that was rehearsed twice got no second statements

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** Governance rehearsed a date, forgot it, and listed it again. The second close brought no statements.

**The cause.** The fix of 3621 still passed over a date that equalled the last one stated.

**The fix.** Such a date is stated if it closes later than it did.

**Which test shows it.** `a_date_before_that_of_a_rehearsal_has_statements`, which now lists its last date twice. Only the script was run without the fix.

**What it cost.** Nothing.
