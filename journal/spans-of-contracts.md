# Spans of contracts

**A bulk issue of 100,000 like contracts is about 300 rows, not 100,000.** That bounds [the memory of a bulk issue](memory-of-a-bulk-issue.md). Built in `5364d28`.

## The options

A payment finds its contracts by point reads, [by their place in the account's queue](dust-as-ranges.md), and must never scan. Only the last was built.

| option | verdict |
| --- | --- |
| Write the rows ahead of the commit, a few at a time | It bounds memory, but leaves 50 million rows to store, merge and back up |
| One row for the whole issue | Finding the row that covers a place is a seek, which costs a look at every run and at all that is staged |
| A second table of issues, by thousands of places | Two point reads, but every listing, digest and sweep would have to merge two tables |
| **Rows of 1, 32 or 1,024 contracts, each beginning at a multiple of its size** | At most three point reads, and one table. A contract from a trade is still one row and one read |

A span is pruned only once all of its contracts have been consumed. Reconciliation hashes contracts and not rows, so it is unchanged.

## What it did

`bench --replicas 2 --seconds 40 --seed 1`, alternately with `33de29a`, three runs each on a quiet machine. The new store came in between as well.

| | `33de29a` | with spans |
| --- | --- | --- |
| issuing 50 million contracts, and the rest of the set-up | 25.7 s (23.1 to 26.1) | 4.8 s (4.3 to 5.2) |
| the largest participant's peak memory | 235 MiB (231 to 239) | 163 MiB (157 to 186) |

One test of a restore had relied on an issue of 5,000 contracts to make a file of more than 64 KiB. It now makes one of memos.
