# 2957: the console showed a neighbouring date

**Who found it.** An independent, model-run test of the console at `85bf3a9d`.

**How it showed.** A last day was shown as the next day, and a day that opens in the evening as the day before.

**The cause.** The offset was printed in UTC, and a day may close at midnight or open before it.

**The fix.** An offset that is a day's opening or close is shown with that day's date.

**Which test shows it.** `an_offers_dates_are_shown_as_they_were_given`.

**What it cost.** The list of offers reads the calendar each time that it loads.
