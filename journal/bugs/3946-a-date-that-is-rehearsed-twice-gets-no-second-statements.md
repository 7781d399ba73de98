# 3946: a date that was rehearsed twice got no second statements

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** Governance rehearsed a date, forgot it, and listed it again. The second close brought no statements.

**The cause.** The fix of 3621 still passed over a date that equalled the last one stated.

**The fix.** Such a date is stated if it closes later than it did.

**Which test shows it.** None now: a date that has closed stays closed. See `a_rehearsed_date_stays_closed_after_an_empty_list_and_the_next_has_statements`.

**What it cost.** Nothing.
