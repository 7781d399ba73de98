# Files that are the backup

**A participant's store is our own log-structured merge tree. Its immutable files are also its backup, and a restored store reads from the
backup what it does not have yet.** It replaces [RocksDB](participant-store.md) and [the chain of change sets](backups.md).

## The problem

At `33de29a`, after 13 million trades, a wiped replica of the cash issuer took 201 s to serve, since it replayed every row that it had ever kept.
Each change was written to the write-ahead file, to the backups' journal, to a table, to the object store, and again with each compaction and each
full copy. And a filter of all ids was built in memory at every start, and given up at 32 million.

## The trial

One store gets the rows of a cash issuer for 13 million trades, with a backup every 40,000: an id that is looked up and added, two contracts, two holdings, an
update and a proof, at the sizes that the busiest node of a `bench` had. It is then restored from a directory, and replays ten seconds of the peak.

- **RocksDB used well** has no write-ahead file, four column families, history that is never compacted, tiered compaction for the rest, four threads, and its
  files as the backup. We favoured it twice: its backup is neither encrypted nor read back, and its history costs its restore nothing.
- **Our own** is the code that the nodes run, with its real backups.

Once each, on a machine that others kept at a load of 80 to 150. Bytes are exact, and times are rough.

| after 13 million trades | RocksDB | our own |
| --- | --- | --- |
| written for a trade, backups included | 1,623 B | 1,438 B |
| left for a trade: store, and backup | 564 B, 563 B | 532 B, 563 B |
| CPU for a trade, at 0.64 and at 13 million | 19 and 31 µs | 13 and 22 µs |
| peak memory, at 0.64 and at 13 million | 183 and 253 MiB | 104 and 103 MiB |
| read by a restore, until it has replayed | 1,496 MiB | 116 MiB |
| the time of that | 5.5 s | 1.3 s |
| with random ids, after 5.2 million: CPU, and read by a restore | 34 µs, 691 MiB | 24 µs, 113 MiB |

Both were built at `49d0ea4`, and RocksDB was removed in `1bcfd08`. The figures are from a draft of it, without the rule on ninefold growth below. From there:

```sh
for store in own rocksdb; do cargo run --release --example rivals -- $store /var/tmp/rivals 13000000; done   # or add: random-ids
```

**On bytes and CPU RocksDB comes close, and we would have kept the library for that.** Two things decided against it. It must have every id and contract on its
disk before it opens, and ids stay for ever: 115 B a trade is 8 GB after one day. And the simulator cannot run it, so the code that guards the only other copy
would have gone unsimulated. The price is about 1,500 lines of storage engine of our own.

## At the peak

`bench --replicas 2 --seconds 40 --seed 1`, alternately, three runs each on a quiet machine of 32 cores. The newer build also has
[spans](spans-of-contracts.md), and all else that had changed since.

| | `33de29a` | now |
| --- | --- | --- |
| p99, ms | 38.2 (34.2 to 47.5) | 33.1 (31.9 to 45.4) |
| CPU a trade, ms | 3.47 (3.22 to 3.50) | 3.29 (3.14 to 3.37) |
| written a trade: by participants, and by sequencers | | 9.9 KB, 17.2 KB |
| left a trade at participants | | 4.0 KB |

So it is no slower, and the ranges overlap too far to call it faster. **It misses both aims for bytes, 20 KB written and 3.5 KB left.** A trade's rows
are 3 to 4 KB over all of its nodes before any backup, mostly an update and a proof of about 200 B each at every one of them. No store can keep that twice in
3.5 KB: the rows must shrink, or the backup be the only copy of old history. [A later entry](what-a-trade-leaves.md) takes that up.

## A wipe, on real processes

`bench --participants 4 --contracts 2000000 --rate 2500 --seconds 400 --replicas 2 --seed 1 --fault 30000:wipe:p001/1:1000 --fault 380000:wipe:p001/1:1000`, once,
with spans, on a machine at a load of about 100. The cash issuer's replica was ready after **2.7 s** the first time, and after **3.6 s** the second, with 950,000 trades
in a store of about 650 MB. Every guarantee held. A trade wrote 22.5 KB and left 7.2 KB, the two restores included.

That run was overloaded at times: 2% of its trades were refused, and the busiest participants reached 298 MiB. We blame the machine, and did not prove it.
**Not measured:** a real node after 13 million trades, a wipe at the full peak, a restore from a distant bucket, or a long run that prunes.

## What was built, and what was only argued

| question | chosen | not chosen |
| --- | --- | --- |
| history apart from state | One tree. A long series of keys gets tables of its own, and a merge passes on a table that overlaps nothing. So a busy party's history is written once | Segments by time beside typed state (argued): a second way to read every table, and ids and contracts would still have needed sorted files |
| a write-ahead file | None. The store is synced with each backup, and when it goes quiet. A crash replays up to ten seconds, not one | Keeping it (argued): one more copy of every row |
| checking a block | Each table is a Merkle tree, and the catalog has its root. So one block from the object store is as safe as a whole file, even if a thief has the old keys | Checksums, and trust in the encryption (argued) |
| filters | One of 2 KiB for each 1,024 keys, in the cache | One for each file (argued): with random ids, each miss would load 200 KiB |
| uploading merges | A catalog goes on naming the runs that a merge replaced, until the result is worth storing and has been stored | Always the store's own files (the rival): a long merge's upload would hold up every backup |
| backups during a restore | None until every part has been checked, so that the log can still replace a damaged one | At once (argued) |
| compression | Keys only, as before, since members choose memos and can see sizes | |

## What we got wrong

- **Tiers alone do not bound space.** The old test that backups do not grow with age failed: a store that only overwrites kept seven copies for each tier.
  All runs are now merged once they outweigh the oldest ninefold, which a store that only grows never does.
- **A table that had been fetched was not durable at once.** A test that restarted after every step never finished. A real node could have released its hold,
  lost power, and found the table gone from both places.
- **A backup now spans several turns**, so the promise to the sequencer must be capped by what was decided at the first of them. We found that by reading.
- The simulator's search for memos failed on rows that were pruned before any sync. It now searches both the files and all that was given to the store.

A row that somebody alters through the store, with sound hashes, is now in the very next backup. Before, it took a full copy.

## Which backups are kept and checked

A backup's objects never change, are about 4 MiB at most unless one row is larger, and are encrypted with AES-256-GCM-SIV under a key derived from the seed.
Each upload has a random suffix, so a deletion that the store carries out late cannot take a part that is needed again. A node that restarts midway through a backup therefore uploads that backup's parts again.
Until `govern upgrade`, a ledger of format 4 has no suffixes, and so lacks that protection.
Whoever can list them learns when each member was busy, and how much it wrote. A replica keeps its last six backups unless they would more than double the newest, and up to 256 for as long as they
add no more than 4 MiB and a sixteenth to the newest. It also keeps its [anchor](../docs/operate/recovery.md#the-way-on), one backup beyond the archive's end or four if that lags far behind, and its newest within the archive, which will be the next anchor. After a start it keeps every backup from its anchor on until the archive reaches its last backup. So it needs a little more than its store does. An idle node adds nothing, unless it prunes. `backed_up` in `/healthz` is the offset that the
newest backup reaches.

A replica lists its parts, and so finds any that is missing, after every eighth backup. With more than 8,192 parts it does so that much less often.
In a directory, an upload that a crash cut short leaves a file whose name ends in `#` and a number. Its node removes that two minutes after its next start.
