# 4489: a payment gets a date that governance passes over

**Who found it.** It was left by the fix of [3625](3625-a-payment-after-the-last-listed-day-got-a-closed-date.md), and a model-run test of such remainders showed it.

**How it shows.** A payment committed after the last listed close, and governance then listed the day after tomorrow. Its camt.054 and its camt.053 gave different value dates.

**The cause.** The camt.054 goes out before the next date has been chosen.

**The fix.** [After the last listed close the next date has begun](../a-date-that-has-begun-keeps-its-statement.md), and no list passes over it.

**Which test shows it.** Its script, and `dates_go_on_after_the_last_listed_close`.
