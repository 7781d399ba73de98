# 7501: a first calendar was refused for a false reason

**How it showed.** On an evening in New York, UTC has reached the next date. A first list that began with the local date was told that this day "has closed, and its statements are final",
although it had never been listed, was open by the operator's clock, and on a new ledger had no statement. Nothing said what would work.

**Why the list cannot be taken.** Without a calendar, dates are days in UTC. Every movement since midnight has the next date as its value date, and may have been reported so.

| option | why not |
| --- | --- |
| Take the list, and give those hours back to the earlier date | A payment gets two value dates ([5101](5101-a-late-holiday-gave-a-payment-two-value-dates.md)), and on an older ledger a final statement grows (2804) |
| The same, only if nothing has moved yet | No governor or participant can know that, and all must agree. Only the mediator could, and only for a ledger that has never decided a request |
| Take the list, and pass over that day | The operator believes in hours that never come ([7500](7500-a-closed-day-was-given-other-hours-without-a-word.md)) |
| Keep the day's hours, and book them under the next date | Trades settle on time with the wrong value date, and every reader of a calendar needs a second rule |

**The fix** is to the answer. It says that the date ended at midnight in UTC because it was not listed, and that the next date may open at once. Such a list lets the evening's trades settle. A list that is set before midnight in UTC never meets this.
A second model read this argument, and agreed.

**Which test shows it.** `a_first_list_cannot_take_back_a_date_that_utc_has_ended_and_is_told_which_list_works`, in `ledger/src/calendar/succession.rs`.
