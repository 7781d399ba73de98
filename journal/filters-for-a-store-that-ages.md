# Filters for a store that ages

**Decision:** a run of any size may have a Bloom filter in memory for each of its tables of rows. The merger builds one once its misses have cost as much as that, while all fit into 384 MiB.

## The problem, and how we knew

Every new id is looked for in every run, by the helpers and again by the flush, which keeps the rows that it replaces. Filters in memory ended at 32,768 keys, which a counterparty writes in two seconds.
Beyond that, a miss searched each run's tables and went through two blocks of a cache of 48 MiB. No run on processes had been long enough to show this.

So a small program drove the store alone, as 150 s at 20,000 trades a second would: two rows under each id, one appended row, and a sync for each second. It looked for each new key twice.
The ids were counted, as the benchmark's are, or random, as an offer's and most banks' are. The disk was in memory. The four runs went side by side on a busy machine, once each.

| µs of CPU | first 50 s | second | third |
| --- | --- | --- | --- |
| a miss with random ids, before | 2.0 | 3.5 | **6.1** |
| after | 0.42 | 0.58 | **0.74** |
| a miss with counted ids, before | 0.59 | 0.72 | 0.95 |
| after | 0.30 | 0.38 | 0.46 |
| the merger for each trade with random ids, before | 1.0 | 2.2 | 2.5 |
| after | 1.4 | 3.4 | 3.5 |

The roofline is one miss of the processor's cache for each run, and those overlap, so about 0.2 µs. The rest is the one key in a hundred that passes a filter, and the newest run, which has none at first.

## The options

| option | why not |
| --- | --- |
| A larger cache of blocks | It spares the reads of the disk, and leaves three searches and two locks for each run. Counted ids show that cost |
| Raise the readers' limit | A helper, or the core, would stop for a second to read a large run |
| Make the filter while the run is written | A merge passes whole tables on unread, and a quiet node would pay for filters that nobody asks |
| Tell the flush which rows are new | It spares only the flush, and each rule would have to say so |

**What it costs:** two bytes of memory for each key, at busy nodes only. Beyond the budget, which is 200 million keys, a run that is made later has none, and is read as before. Each merge's result needs a new one.
