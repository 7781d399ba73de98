# 5000: moving a day stalled a member with a large book

**Who found it.** An independent, model-run test at `1d234e7d`.

**How it showed.** Governance put tomorrow's opening back by an hour. Two banks with 100,000 matched offers for that day voted on nothing for 6 s, and payments to them timed out.

**The cause.** The step that brought the calendar rewrote every open row.

**The fix.** That step touches no row. Queries resolve dates as they read, and [the rows follow 64 at a time](../a-date-is-stored-as-a-date.md).

**Which test shows it.** Its script, whose offers now give dates, and `a_book_follows_a_moved_day_a_few_rows_at_a_time_and_wholly_before_that_matters`.

**The limit.** If one of the times that have moved comes before the rows have followed, the rest are done at once. That is still open, and `a_day_that_is_moved_at_the_last_moment_walks_no_book` is expected to fail.
