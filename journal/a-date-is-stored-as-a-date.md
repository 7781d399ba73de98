# A date is stored as a date

Calls, notices and rows say whether a time was given as a date, a span or an offset. Nodes resolve dates, and no client or core guesses one back.

## The problem

Clients turned a date into the offset of its opening or close, and hid a span in a deadline's last digits. Nodes kept every offset that a
date had ever had, to guess the date back, and each calendar rewrote all that waited. By a model's reading of the journal, this bred 49 of the 452 bugs of
one round, such as 2803, 3060, 3485, 3628 and 4005. Those that were still open could not be fixed by guessing better:

| bug | the guess |
| --- | --- |
| [2356](bugs/2356-a-span-passes-for-a-repeat-of-another-deadline.md) | One offset in 64,000 has a span's digits |
| [3227](bugs/3227-a-repeat-was-refused-on-a-new-holiday.md), [4472](bugs/4472-a-new-state-takes-a-saturday-for-a-repeat-of-monday.md) | A client had to read the first call to know what a holiday had stood for |
| [6500](bugs/6500-two-offers-for-one-offset-never-matched.md) | One offset stood for two dates |
| [5000](bugs/5000-moving-a-day-stalled-a-member-with-a-large-book.md) | 100,000 offers were rewritten in one step, which took 6 s |

## What is stored

A row keeps its offsets, and beside them `settle_on` and `until`: what was given. `Calendar::resolve` gives any date its hours, listed or not.
Books of offers are filed by what was given, so no calendar moves an offer between them. A counterparty is told the date, and follows it by itself.

| question | options | chosen |
| --- | --- | --- |
| The type | Replace each offset by an enum of the three kinds. Or keep the offset, and add the kind | Add it. Some 150 rules compare offsets, and would each have needed the calendar. `StoredTime` gives an `Option<Offset>` a third variant, so old rows and logs keep their bytes |
| An offset that is a day's opening | Take it for that date as it arrives, which keeps raw callers following. Or leave it | Leave it. Otherwise two callers who give one offset on either side of a calendar still never match, and the table of former openings stays. It does match the date that opens at it now |
| A deadline and an extension | Follow no further than the close that the party saw, as in format 6. Or follow | Follow. The cap existed only because a node could not tell a date from a time. It had made every extension need an amendment of each trade |
| A deadline on a date that is dropped | Roll it to the next business day. Or end it before that opens | End it. Nothing then settles later than its party said |
| A span on a repeat | The conflict names the standing span, and each library calls again. Or the node compares spans | The node. Three libraries lost their second call |

## Moving a day

Timers, waitlists and the sums of priorities are all filed by offset. The study asked that a move rewrite nothing.

| option | what it takes | verdict |
| --- | --- | --- |
| File them by date, and resolve on each read | A second timer queue, a lane for dates in every waitlist and sum, and the calendar in each test of a deadline | Designed, and not built. A release is sealed with an offset, so an extension must still visit each instruction that has one out. Rows of format 6 are filed by offset, so they need a walk too |
| Park what is not due, and file it when its day opens | One write for each trade at the opening | Rejected. That is the busiest moment, and priorities would be out of order meanwhile |
| **Rewrite in the background** | A stored place, and 64 rows each 10 ms of the log's time | Chosen |

So a book is still rewritten, but by no single step, and only the rows that move. A stale row differs from a fresh one only in times that are still to come.
Every row is therefore retimed before the first offset at which the two calendars differ, and no vote or expiry can go by a stale one. Queries
resolve dates as they read. If that offset is too near, the rest is done at once, which is the old stall. A matched offer has three rows to visit, so 100,000 take 47 s.

## Rows of format 6

The upgrade notes the closes that are still to come, and the tables of openings are never written again. A row from before it means what those say:
its `settle_from` is the date that opened there, and its deadline follows that close no further than its party gave. It is given those dates when it first moves.
The earlier of two deadlines has the same form, `Until::CloseBy`, so a party that is both a side and the coordinator needs no rule of its own.

## What failed

A cancellation first took its date from the allegement that it replaced. One that comes within half a second has none, so the record now carries it.

## What it cost

Raw callers that gave a day's opening must give `settle_date` to follow that day. An instruction with a span now has a record of controls. A trade
without a date or a span writes the same rows as before. Its time was not measured.

About 2,000 lines of the product were added and 1,050 deleted, counting the rules of format 6 that moved to `legacy`.
