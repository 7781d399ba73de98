# 3002: a conflict named a deadline that had been amended away

**Who found it.** An independent, model-run check of clients' records against the promises.

**How it showed.** `standing_deadline` gave the first time of a party that both instructs and coordinates, and the trade settled after that.

**The cause.** The time of each role was preferred to the instruction's, and no amendment touches it.

**The fix.** A role's time is named only if no amendment has replaced it.

**Which test shows it.** `a_conflict_names_the_amended_deadline_of_a_side_that_also_coordinates`. It failed without the fix.

**What it cost.** Nothing.
