# The sequencer's log: written to disk, served from memory

A trade is three rounds through the sequencer, and at peak some 70,000 envelopes a second fan out to 150 readers. A
reader must pay only for its own, whether it is live or hours behind, and memory must not grow with the log.

## The layout (`7fccd89`)

- **An entry** is whatever was waiting when it was made, up to 512 KB, behind a stamp: its time, a hash chained over the
  log, and running totals. At most three are uncommitted at once, and the disk's thread merges all that arrived during
  one sync into the next. There is no batching timer.
- **A segment** is about 8 MB of entries. The leader marks the entry that ends one, so every replica cuts in the same
  places and makes the same archive objects. On disk it is one file of checksummed records.
- **Files are read only at a start.** The last 64 MB stay in memory, with an index from recipient to offsets in the
  entries' own bytes. Anything older is served from [the archive](archive-and-pruning.md).
- **No vote and no commit index are stored**, only the term: the [restart rule](restart-rule.md) makes them unnecessary.

I weighed, and did not build, an index on disk with reads from local segments. It would need a third read path, reads
that Raft has to wait for, and repair of damage found while running. The price of going without: while the object store
is away, the backlog sits in memory as well as on disk. The default bound of 1 GiB is about a minute at peak, and then
new work is refused.

## Measured

With `examples/rounds.rs`: three replicas and all members in one process, real TLS and files, traffic shaped like
trades, the wait counted from when a trade was due until five members had its verdict. Runs of 3 to 6 seconds at
`c8cbf6a`, on a 32-core machine whose processors and disk were **shared with other people's builds and clusters**.

| trades/s | members | disk | machine idle | p50 ms | p90 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 150 | real, three runs | 50% | 5.9-6.7 | 8.0-10.5 | 37-39 |
| 4,000 | 150 | in memory | 82% | 2.0 | 2.4 | 5.8 |
| 4,000 | 1,000 | real | 47% | 6.7 | 14 | 68 |
| 12,000 | 150 | real | 45% | 9.7 | 19 | 69 |
| 24,000 | 150 | real | 53% | 15 | 26 | 54 |
| 40,000 | 150 | real | 80% | 89 | 194 | 278, and some never finished |
| 40,000 | 150 | in memory | 67% | 31 | 91 | 136 |

**The aim of a 10 ms p99 for a whole trade is not shown by these.** The best p99 on the real disk was 9.2 ms, in one
run, with a single-threaded replica and the machine 76% idle. With the machine saturated, the median alone was 30-40 ms.
I suspected the archive's large synced uploads. But with no segment ever closing the p99 was still 28 and 52 ms, with the
archive in memory 40 and 147 ms, and with 1 MB segments 35 and 116 ms. The neighbours drown the answer; it needs a quiet machine.

## What else was tried

**Removing a file stalled the log.** Unlinking 12 MB took 6-12 ms, against 0.3 ms for an append and sync, and all three
replicas do it at about the same moment, some three times a second. The last close now happens on another thread (`fa3da6e`).

**Threads cost more than work.** Processor time for three replicas per trade at 4,000/s, leaving out the disk's thread
(another 0.24 ms), from the runs with the machine mostly idle:

| where the core runs | ms |
| --- | --- |
| on its own thread, beside four workers | 0.75 |
| with the peers' connections on one thread, members on three others | 0.67 |
| as a task among two workers | 0.57 |
| everything on one thread | 0.38-0.44 |

I expected the second to win, and it was not worth its code. The core is now a task (`4a97f84`), so a node's `threads`
setting chooses the rest. One thread is cheapest at 4,000/s; where it stops keeping up is not measured. One, two or
three entries in flight could not be told apart in the noise.

**Left on the table.** Writing 6 KB and syncing takes 0.30-0.34 ms as an append, 0.26-0.35 ms into `fallocate`d space, and
0.13-0.20 ms over blocks that were written before. Recycling segment files would save about 0.5 ms a trade here, but old
records must then be made impossible to mistake for new ones. [That was built later](bytes-of-the-log.md).
