# 3621: no statements came after a rehearsal

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Governance rehearsed a later date and forgot it. The gateway then sent no statement for any day up to that date.

**The cause.** It passed over every date up to the last that it had stated.

**The fix.** It notes when that date closed, and states whatever closes later.

**Which test shows it.** None now: a date that has closed stays closed. See `a_rehearsed_date_stays_closed_after_an_empty_list_and_the_next_has_statements`.

**What it cost.** Nothing.
