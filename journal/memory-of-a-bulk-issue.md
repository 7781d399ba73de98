# The memory of a bulk issue

> This decision has been replaced by [spans of contracts](spans-of-contracts.md).

**Issuers' nodes still pass 256 MiB for some seconds while contracts are issued in bulk. We know the two causes, and have
bounded neither.**

At full size, two issuers peaked at 290 and 268 MiB, and were back at about 165 once the issue was over. An issue of 100,000
contracts is one atomic write, and on its way to the disk each row is held several times: in the transaction, staged, sorted
for the flush, in the backups' journal, and in RocksDB's batch and write buffer. The driver has up to ten such issues in flight.

`bench --scale 0.1 --contracts 15000000 --seed 5 --rate 100 --seconds 1`, in the test profile, on a machine at a load of about 130:

| | the largest node's peak, MiB |
| --- | --- |
| as it is | 391, 362, 381 |
| no batches merged while a bulk issue is in flight (`2ac1326`) | 283, 379 |
| the driver has two issues in flight, not ten | 253, 257 |
| mimalloc returns freed pages after 50 ms (`MIMALLOC_PURGE_DELAY`) | 274 |
| or at once | 252 |
| at once, and two issues in flight | 202 |

So it is the number of issues that are written together, and pages that the allocator keeps, in about equal parts.

We guessed that it was the reader's merging of batches, as we had [once before](cpu-per-trade.md), and were wrong. Probably
the verdicts already come in one batch, since the issuer votes on all of them at once. We did not count them.

None of these was kept. Holding the driver back would hide the problem rather than bound it. Returning pages at once applies
to every trade, and this machine was too busy to measure what that costs. An operator can do both: issue at most 200,000
contracts at a time, and set the variable.

A real bound would write a bulk issue's rows ahead of its commit, a few at a time. That is safe, as long as no reader looks
beyond the end of an account's queue, and a replay writes the same rows. It needs the backups' journal to take several writes for
one offset, and was not built.
