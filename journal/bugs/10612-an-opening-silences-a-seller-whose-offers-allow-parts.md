# 10612: an opening silences a seller whose offers allow parts

**Who found it.** An independent test of the limits.

**How it shows.** 100,000 funded sales with `min_partial` fall due together. Two seconds later the seller votes on nothing for 5 to 7 s.

**The cause.** Each has a timer at its date plus 2 s, which lets it release a part. Timers end at 50,000 a second, and each of these assesses its instruction again.

**Why it is open.** No fix was built, for lack of time. Setting the timer only for a seller that is short is not enough: a sale that was funded when it was last assessed waits for its whole quantity, and gets no turn once earlier ones have taken the bonds. It would never be split.
It would have to wait for its least part, and promise the whole, as one that may already be split does. Or it needs the second queue of timers that [9902](../a-suspension-walks-no-book.md#what-it-costs-and-what-is-left) needs.

**Which test shows it.** Script 10612.
