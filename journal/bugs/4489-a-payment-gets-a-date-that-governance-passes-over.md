# 4489: a payment gets a date that governance passes over

**Who found it.** It was left by the fix of [3625](3625-a-payment-after-the-last-listed-day-got-a-closed-date.md), and a model-run test of such remainders showed it.

**How it shows.** A payment committed after the last listed close, and governance then listed the day after tomorrow. Its camt.054 and its camt.053 gave different value dates.

**The cause.** The camt.054 goes out before the next date has been chosen.

**This bug is open.** No further fix has been tried.

**Which test shows it.** Its script, which is expected to fail, and holds with `CONTROL=1`.
