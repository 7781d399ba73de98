# 3841: an empty calendar forgets a rehearsal's closed days

**Who found it.** It is what the fix of 3062 left.

**How it shows.** A day has closed under a date later than tomorrow in UTC. After an empty list it has no statement, and its movements are in that of the day in UTC.

**The cause.** `Calendar::is_rehearsal` has such a calendar forgotten, as the manual says.

**Why it is open.** Statements follow each other in the order of their dates, and a closed date cannot be listed again. So a ledger that kept the day would have no final statement, and could list no real business day, until that date had come. `examples/dated.py` closes such days and puts the empty calendar back, and must go on working. This was argued, and no fix was built.

**Which test shows it.** `an_empty_list_keeps_a_closed_day_that_is_dated_far_ahead` is expected to fail.
