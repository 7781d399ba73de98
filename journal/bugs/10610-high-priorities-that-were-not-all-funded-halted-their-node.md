# 10610: high priorities that were not all funded halted their node

**Who found it.** An independent test of the limits.

**How it showed.** 50,000 matched purchases of high priority fell due, with cash for 35,000 or for exactly all. No more than 8,100 settled in 90 s, and the node was silent for up to 27 s. Listing 15,000 such offers took 22 s of processor time.

**The cause.** Unless the cash covered all of them and more, each assessment added up those ahead or those behind, row by row and across tombstones. Each message of the seller has the core assess one.

**The fix.** What high priorities collect is in a B-tree of sums for each account, so the sum ahead of any takes one point read for each level. Votes, waitlists and listings all ask there.

| option | verdict |
| --- | --- |
| Stop the scan once it passes the supply | With cash for 35,000 it still adds up 35,000 |
| A tree in memory, which needs no new format | Queries, looks and helpers each read at an offset of their own, so it would need versions |
| **A tree whose pages are rows** | Chosen. The books of offers are kept so too |

**What it cost.** It is a table of format 8. A change of a high standing rewrites one page for each level, where it wrote one row. Other instructions pay nothing.
The upgrade converts no rows. Once those of format 7 are due, each change of a high standing in their account moves 256 of them, and the rest are scanned as before.

**Which tests show it.** `a_high_priority_in_the_middle_of_a_book_that_is_not_all_funded_is_assessed_from_a_few_rows`, and script 10610.
Without the fix the test read 5,021 rows, where it allows 100.

**Measured,** on four cores of a machine with a load of over 100. The 35,000 settled in 32 to 46 s in four runs, and with cash for exactly all, the 50,000 in 36 s. In three of the four, a stranger's deliveries were refused as `OVERLOADED` for 4.6 to 6.9 s.
With twice the time to book, the longest gap was 0.2 s in both runs. So the node was probably still matching when they fell due. That was not traced.
