# 3841: an empty calendar forgets a rehearsal's closed days

**Who found it.** It is what the fix of 3062 left.

**How it showed.** A day has closed under a date later than tomorrow in UTC. After an empty list it has no statement, and its movements are in that of the day in UTC.

**The cause.** Format 6 forgot such a calendar on purpose.

**The fix.** [Every closed day is kept](../a-date-that-has-begun-keeps-its-statement.md). No earlier date can follow one, so only a ledger founded for tests may close a date before its eve, and `examples/dated.py` runs on a cluster of its own.

**Which test shows it.** `an_empty_list_keeps_a_closed_day_that_is_dated_far_ahead` failed before.
