# 4301: a hold at the head of a Java exchange waited for every revision

**Who found it.** An independent, model-run test of trading.

**How it showed.** A hold with a deadline preceded 300 offers and 20,000 priorities. It waited 42 s, and got `TOO_LATE`.

**The cause.** The offers filled the window, and no answer was taken until every revision had been read.

**The fix.** An answer that has come is taken between two reads, which makes room for the earliest call.

**Which test shows it.** `holdWithDeadlineDoesNotWaitForEveryRevision`.

**The cost.** None.
