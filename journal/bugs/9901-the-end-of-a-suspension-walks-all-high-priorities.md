# 9901: the end of a suspension walked all high priorities

**Who found it.** It was left by [the paging of suspensions](../a-suspension-walks-no-book.md#what-it-costs-and-what-is-left).

**How it showed.** The step that ended a suspension reviewed every instruction of high priority that it had stopped: 2,500 of 2,500 in the test. The member voted on nothing meanwhile. With 100,000 that [took 5.5 s](../reviews/review-the-upgrade-and-every-script.md#large-books) on a busy machine.

**The cause.** From that offset each keeps its funds from all lower payments again. Paging them seemed to mean that every other payment of the member waits for the review.

**The fix.** [A lifted bar wakes its own list](../a-lifted-bar-wakes-its-own-list.md), and the core walks no book. That entry has the options and the cost. Only an account that cannot cover its stopped instructions holds its lower payments back.

**Which test shows it.** `the_end_of_a_suspension_walks_no_book_of_high_priority`, which was expected to fail until format 8.
