# 9902: deadlines that fall together take the whole core

**Who found it.** It was left by [the paging of suspensions](../a-suspension-walks-no-book.md#what-it-costs-and-what-is-left).

**How it shows.** Timers end at 50,000 a second of the log's time, which is more than a busy core can do. So it falls behind for as long as a close's expiries last. In the test, 2,500 of 2,500 end within a tenth of a second. On a busy machine, 100,000 offers [took 14 s of processor time](../reviews/review-the-upgrade-and-every-script.md#large-books).

**Why it is open.** A slower pace is one constant, but it would hold up every later timer, for 100 s behind a million at 10,000 a second. It needs a second queue. The pace also says at which offset each replica ends a timer, so it is a rule of the format.

**Which test shows it.** `deadlines_that_fall_together_walk_no_book` is expected to fail.
