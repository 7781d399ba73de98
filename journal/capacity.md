# Toward 12,000 trades a second

> This decision has been partly replaced by [files that are the backup](files-that-are-the-backup.md).

At `6d2669c`, ten minutes at 12,000/s had a p99 of 11.3 s, and 84% of trades on time. We had blamed the cash issuer's core thread, and
meant to give it a second. After the steps below the same run has a p99 of 630 ms, and 99.4% on time (`3e9a313`). **That still misses 250 ms.**

Each figure is from one run of about 30 s, at full size. Our 32-core machines differ by a quarter in speed, so **only runs in one table
can be compared**. The variants were switched by a patch that was not kept.

## A second thread was the wrong guess

A call graph showed that opening views, which that thread would have taken over, is only 13% of the core's time. It would also have added work to a machine
that is already short. So it was not built. What the graph did show was RocksDB, so we timed every read that reached it, at 8,000/s:

| read | µs a trade, over all participants | µs each |
| --- | --- | --- |
| a trade id, which is not there | 89 | 5 to 16 |
| the oldest contracts of an account | 61 | 10 to 25, or 65 for a scan |
| a mandate | 21 | 12 |
| other keys that are not there | 16 | 4 to 13 |

RocksDB has a Bloom filter in each file. But a node wakes with cold caches, and the way to those filters is long.

| option | |
| --- | --- |
| remember each submitter's greatest id | not built: it helps only ids that count upward, as our own traces' happen to |
| a column family for ids, with fewer files | not built: the way into RocksDB is as long, and the shared write-ahead log is kept longer |
| **one filter of our own in front of the store** (`894a538`) | built a little with each flush, so that a start does not wait for it |

| at 13,000/s | p50 | p99 | goodput | participants' CPU a trade | the cash issuer's core, at the top |
| --- | --- | --- | --- | --- | --- |
| without the filter | 284 ms | 7.4 s | 11,051/s | 1.37 ms | 54% |
| with it | 159 ms | 4.9 s | 12,304/s | 1.25 ms | 36% |

It is bounded at 40 MiB, which is 32 million ids. A node that has met more does without it, and is as slow as before. For the cash issuer that
is about three and a half hours of peak, so a real ledger would need a filter that is stored, and by period.

## The log's window

In that table the ledger sheds trades while its busiest thread has time to spare. So we noted at the busiest member's door what stopped each call, and where
those that got in waited. It was no reader's pace. They waited 200 to 900 ms *for the leader to take them*.

The leader allowed about 1 MiB in uncommitted entries. At 18,000 trades a second that needs every commit to take under 12 ms, which a busy machine does not
manage.

| at 14,000/s, on a slow machine | committed | goodput | the busiest member's goodput |
| --- | --- | --- | --- |
| 1 MiB, twice | 11,660/s; 11,576/s | 8,886/s; 9,045/s | 414/s; 468/s |
| **6 MiB** | 12,694/s | 10,456/s | 832/s |
| 6 MiB, and a sender may be 2,048 envelopes ahead of a reader, not 512 | 12,505/s | 8,624/s | 484/s |

We took 4 MiB (`a9df41d`), since votes and heartbeats queue behind it too. The larger allowance, which we had long suspected of holding the busiest
member back, only made the readers' lines longer.

## What did nothing

| at 13,000/s, on a fast machine | p50 | p99 | CPU a trade | largest participant |
| --- | --- | --- | --- | --- |
| as it was, twice | 60 ms; 57 ms | 406 ms; 129 ms | 1.44 ms; 1.42 ms | 233 MiB; 245 MiB |
| `SCHED_BATCH`, so that small nodes do not preempt busy ones | 58 ms | 249 ms | 1.41 ms | 228 MiB |
| huge pages for the heap | 57 ms | 132 ms | 1.44 ms | 328 MiB |

The differences in p99 are all in the first two seconds, when caches are cold and no pair has agreed on a key.

## What is left

Receipts came in meanwhile, and store 226 bytes a trade at each recipient. Between the two sets of runs at 13,000/s, participants' CPU went from 1.11 ms
to 1.25. That may be the receipts or the machine; we did not separate them.

In the ten-minute run, the worst second of most half-minutes has a p99 of 190 to 490 ms. But eight of twenty have a stall, in which doors shut, and those who
are turned away wait seconds. We suspect compactions and full backups, which grow with the stores, and did not prove it.

The gain is not dependable. At `0e8ec17`, ten minutes at 10,000/s on another machine were good for three minutes and then stalled again and again, for a p99 of 5.9 s.
Ten minutes at 10,500/s, on a disturbed one, did worse. The next step is to profile a stall in an aged store, which none of our short runs can show.
