# 3020: half a day in CSV passed for the whole

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A replica that was cut off before the close gave a CSV statement without the last payment, and without a word.

**The cause.** The command took the replica's offset for the present, and CSV never said that a day was not over.

**The fix.** It has the replica catch up before it reads the offset. CSV for a day that is not over begins with an `interim` row.

**Which test shows it.** `csv_says_whether_its_day_is_over` failed without the fix. Only the script 3020 cuts a replica off.

**What it cost.** A program that reads CSV during the day meets a new section.
