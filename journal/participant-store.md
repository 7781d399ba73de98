# Which store for a participant

> This decision has been replaced by [files that are the backup](files-that-are-the-backup.md).

**RocksDB, provided that a scan starts at a cursor and never walks over spent contracts.** It was the only one of three
that stayed above the peak's 4,000 trades a second in every run. It does so by a factor of two, not of ten.

## The problem

The main cash issuer's node may take part in nearly every trade, so one store has to keep up with the peak, on millions
of contracts. And 150 nodes share one machine, with 256 MiB each. The log is the node's write-ahead log, so a batch has
to be atomic but need not be synced. RocksDB was already the working choice, and our `store` crate was written on it
while this trial ran. But it brings C++, `libclang` and a long build, so we wanted to know whether a pure Rust store would do.

## The trial

`rocksdb` 0.25 (RocksDB 11.8, lz4), `redb` 5.0.1 and `fjall` 3.1.13 (lz4). RocksDB and `fjall` get a 64 MiB cache,
16 MiB write buffers, Bloom filters and two background threads; `redb` gets a 128 MiB cache. None was tuned further.

1. **Load** 10 million contracts in batches of 100,000, over 20,000 positions drawn by Zipf's law. A key is owner,
   instrument and ascending id, 40 bytes; a value is 10.
2. **Settle** 300,000 trades on one thread, as fast as they go. Each is six point reads, two short scans and one atomic,
   unsynced batch: up to six deletes at the front of two positions, four inserts at the ends of four, five rewrites, and
   300 bytes under a random key. One position pays in 30% of trades. The store is synced every 4,000 trades.
3. **`kill -9`** in mid-stream, reopen, and count all contracts and outcomes against the last batch's totals.

Timed alternately, three runs each, on an otherwise idle 32-core machine. Median, and in brackets the range where the
runs differ:

| | RocksDB | `redb` | `fjall` |
| --- | --- | --- | --- |
| load, s | 8.3 (7.5-9.5) | 21.1 (19.6-25.7) | 17.8 (17.6-21.7) |
| load: peak memory, MiB | 136 (132-144) | 107 (106-107) | 264 (249-265) |
| load: written, MiB | 803 (793-815) | 1,164 | 1,178 (1,166-1,180) |
| trades/s, syncs included | 7,750 (6,293-8,888) | 3,756 (3,727-5,117) | 3,953 (3,241-4,301) |
| a trade's p50, µs | 111 (93-151) | 196 (134-198) | 148 (142-177) |
| a trade's p99, µs | 390 (389-418) | 360 (261-396) | 2,060 (1,548-2,204) |
| slowest trade, ms | 1 (1-27) | 4 | 192 (177-394) |
| slowest sync, ms | 7 (7-15) | 344 (289-348) | 13 (8-32) |
| settle: peak memory, MiB | 192 (190-194) | 160 | 250 (242-253) |
| settle: written, MiB | 1,291 (1,290-1,350) | 5,287 | 2,059 (2,006-2,061) |
| size after reopening, MiB | 236 (236-237) | 1,355 | 286 (280-291) |
| reopening, ms | 231 (211-247) | 3 (1-3) | 691 (612-833) |
| batches lost by the kill | 0 | 2,915 (948-3,017) | 0 |

The counts were right after every kill, in all three.

The code is in `36e24e7`, and was removed afterwards. From `trials/participant-store`:

```sh
for run in 0 1 2; do cargo run --release --locked -- . $run; done
```

## Why RocksDB

- **`redb`** has the least memory, the quickest reopening and as good a p99. But that p99 hides its sync, which stops the
  one writer for up to a third of a second, against a budget of 250 ms for a whole trade. It wrote four times as much,
  and its file is nearly six times the size. Losing what came after the last sync is as documented, and the log would
  replay it. We did not try other intervals between syncs.
- **`fjall`** takes a node's whole memory at these settings, and stalled a trade for 177 ms or more in every run. We
  had read reports of lost writes, and saw none; three kills prove little either way.

## Two warnings

**The cursor is worth more than the choice of store.** Contracts are spent oldest first, so deletion markers pile up
exactly where the next scan starts. Above, each position's record holds the lowest id that may still be live, and a scan
starts there and has an upper bound. Starting at the position's prefix instead, RocksDB managed **1,564 trades/s
(1,403-1,933)**, with a p99 of 2.3 ms (2.0-2.5). That was over the first 20,000 trades only, five seconds of the peak.

**The headroom is thin.** At the peak, the busiest node would spend half of one thread in the store, and 192 of its
256 MiB. A node needs memory for other things too, so it must have a smaller cache than this trial's.

Not measured: the settings that the `store` crate ended up with (it keeps partitioned filters and indexes inside the
cache), a cold page cache, power loss, concurrent readers, backups, or many stores on one disk.
