# 10201: overload was blamed for a trade outside its hours

**Who found it.** An independent, model-run test under overload, on real processes.

**How it showed.** Only the counterparty had given a date. An instruction that was before that date, or outside business hours, all its life ended as `OVERLOADED_UNTIL_DEADLINE`.

**The cause.** The calendar was asked only about a party that had controls of its own.

**The fix.** From format 8 it is asked about every date that the node has heard of. See [one rule for why time ran out](../why-time-ran-out.md).

**The converse (12300).** We found it while writing the test. The calendar was asked about the deadline itself, and a day is no longer open at its close. So a dated trade whose deadline was the close never named overload. It is now asked about the moment before.

**What it cost.** No more than a look at the calendar for each expiry under overload.

**Which tests show it.** The script 10201, and `overload_is_named_only_if_the_trade_was_within_its_hours_whoever_gave_the_date`, which has the converse too.
