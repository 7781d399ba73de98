# 3625: a payment after the last listed day got a closed date

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Its camt.054 had the value date of a day whose final statement lacked it.

**The cause.** After the last close, `date_at` gave the day in UTC, although that had closed.

**The fix.** It gives the first date that has not closed, as for a lifted calendar.

**Which test shows it.** `what_follows_the_last_close_has_the_date_that_is_listed_next`.

**What it cost.** Nothing.

**What is left.** If governance then passes over that date, the payment is in the next listed day's statement. No message can know that date before it has been chosen.

**Known issues that it leaves:** [4489](4489-a-payment-gets-a-date-that-governance-passes-over.md).
