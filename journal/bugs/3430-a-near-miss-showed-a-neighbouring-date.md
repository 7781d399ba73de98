# 3430: a near miss showed a neighbouring date

**Who found it.** An independent, model-run test of the fixes to the console.

**How it showed.** The counterparty's day opened in the evening, and was shown as the day before.

**The cause.** The fix of 2957 missed the table of near misses.

**The fix.** Both tables use one function.

**Which test shows it.** `an_offers_dates_are_shown_as_they_were_given`. It is the script that was seen to fail without the fix.

**What it cost.** Nothing.
