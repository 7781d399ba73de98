# 9901: the end of a suspension walks all high priorities

**Who found it.** It was left by [the paging of suspensions](../a-suspension-walks-no-book.md#what-it-costs-and-what-is-left).

**How it shows.** The step that ends a suspension reviews every instruction of high priority that it had stopped: 2,500 of 2,500 in the test. The member votes on nothing meanwhile. With 100,000 that [took 5.5 s](../reviews/review-the-upgrade-and-every-script.md#large-books) on a busy machine.

**Why it is open.** From that offset each keeps its funds from all lower payments again. Paging them means that every other payment of the member waits for the review, which is the same stall, only longer. A fix would keep their sums by suspended party, which changes what is stored.

**Which test shows it.** `the_end_of_a_suspension_walks_no_book_of_high_priority` is expected to fail.
