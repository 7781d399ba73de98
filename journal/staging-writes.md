# Taking RocksDB out of a trade's way

> This decision has been partly replaced by [files that are the backup](files-that-are-the-backup.md).

[The last profile](cpu-per-trade.md) put RocksDB at 0.79 ms of a trade's 4.7, with a system call for each batch on top. Every
batch was one write. A flight was written and deleted within milliseconds, a busy account was rewritten for each trade, and each
write was copied once more for the backups' journal. But the log is the write-ahead log, so none of that had to happen *then*.

## What was chosen (`9bf0bdb`)

A batch's changes are staged in a hash table over one stretch of bytes. Another thread flushes them once a second, or at 1 MiB, and
records the journal once for each flush. A row that comes and goes between two flushes never reaches the disk. The price is that a
crash replays up to a second more, and that a scan must look at all that is staged. So the core's scans had to go: a party's
updates each name the one before, a trade's contributions have an index row, and contracts are [found by point reads](dust-as-ranges.md).

Three other designs lost by argument, and were not built.

| option | against it |
| --- | --- |
| a persistent ordered map, so that scans stay cheap | a node wakes with cold caches, and each write would copy a path |
| typed state in memory, with a second path for clients' reads | two ways to read every table |
| RocksDB without its write-ahead file | a crash would lose a whole write buffer, which for a quiet node is older than the log |

It landed together with [tags for signatures](tags-for-signatures.md), so it has no figure of its own. With both, 6,000 trades a second cost
2.2 ms each on a busy machine, where before they had collapsed.

**A fault test caught what we had missed.** `an_absent_store_stops_no_trade...` kills a node while the object store is away. The node came
back a second behind, and in that test a second was already in the archive alone. The test stayed as it was. A node now flushes
before each attempt at a backup, so its disk is never further behind than its backups' interval.

## Then the reads

At 18,000 trades a second the cash issuer's core has 55 µs for each. Eight minutes into a run it needed about 52, half of them in RocksDB.

| step | what we saw | result |
| --- | --- | --- |
| holdings and mandates kept decoded (`4a9c700`) | searching the write buffer was the largest item in a small node's core | not measured alone |
| filters of the newest files pinned, a clock cache, half as many compactions (`b7ebf91`) | compaction took 2.8 cores late in a run | the core's thread still ran or waited for a processor 97% of the time |
| the oldest contracts of busy accounts read ahead (`b02249d`) | they lie in the oldest files, so each point read first asks a dozen filters | about 38 µs a trade, in a younger store |
| that scan made on the flushed store alone (`17c32ad`) | **our own mistake**: looking through the staged changes was 13% of the thread | about 32 µs, in a young store |

The figures come from single profiles of different runs. A second thread that opens views and fetches rows ahead of the core is the next step,
and was not built.

## The allocator

mimalloc's fast path was a tenth of a node's time. We had blamed cache misses once before, and glibc's allocator had not helped. This time,
four clusters of 60 participants ran side by side at 2,500 trades a second:

| | participants' CPU per trade, ms |
| --- | --- |
| mimalloc | 1.33 |
| **jemalloc, in RocksDB too** (`93521f1`) | 1.22 |
| with one arena | 1.27 |
| with one arena and huge pages | 1.22, and a p99 of 755 ms against 133 |

Returning freed pages after one second instead of ten did not lower the peak of a bulk issue, and cost the busiest thread 7%. It went again in `b02249d`.
The driver now has 400,000 contracts in flight at most, not a million. That hides [the peak](memory-of-a-bulk-issue.md), and does not bound it.

Whole-program optimisation with one unit of code saved 4 to 9% of the CPU in two pairs of runs. Its build took about nine minutes, so we left it.

## Backups of a store that only grows

A chain was replaced whenever it had doubled, though history only grows and the copy was no smaller. It is now also kept while it is under
one and a half times the store (`4a9c700`). Ten minutes at 12,000 trades a second then left 11 GB on the nodes and 20 GB of objects.
