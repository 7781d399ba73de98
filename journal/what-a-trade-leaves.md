# What a trade leaves

**A trade's rows are a quarter smaller, and with their backups still take about twice the aim of 3.5 KB. Pruning now drops files and merges nothing, and
a backup no longer costs more as the store grows.** This continues [files that are the backup](files-that-are-the-backup.md).

## Which rows take the bytes

`bench --replicas 2 --seed 1 --rate 2500 --seconds 130`, once each, side by side on a machine at a load of about 100. Both runs were overloaded, and 88% and 86% of
their decided trades committed. The figures are bytes for each decided trade over all participants, of keys and values, and each row takes about 5 more.

| rows | how many a trade | `25e018a` | `480219d` |
| --- | --- | --- | --- |
| updates | 5.7 | 1,109 | 1,587, with the proofs |
| proofs | 4.9, and now none | 1,024 | |
| ids and outcomes | 5.6 | 221 | 167 |
| instructions' states and changes | 3.2 | 147 | 146 |
| contracts, which we could not tell from the opening ones | about 14, reckoned from the legs | about 280 | about 280 |
| **growth of the participants' folders** | | **3,810** | **2,910** |
| growth of the object store, with the archive | | 5,510 | 4,730 |
| written by participants, backups included | | 12,570 | 10,850 |

```sh
harbourline bench --replicas 2 --seed 1 --rate 2500 --seconds 130 --dir run
cargo run --release --example weigh -- DECIDED_TRADES run/nodes/p*/data/store    # for the older stores, as of 99817c1
```

The last three rows come from `report.json`, which also counts whatever of the set-up is flushed or backed up after the clock starts. That is much of a short run:
over 30 s, participants wrote 14.2 KB a trade. The participants' CPU a trade was 6% higher in the short pair and 18% in the long, and that of the mediators, which
we did not touch, 5% and 15%. So these runs say nothing about CPU.

| option | what it gives | |
| --- | --- | --- |
| Numbers for names, differences for offsets, short numbers in keys, and the proof within an update | the table above, and five rows fewer | built at `81ce2c6` |
| Not keeping the trade's secret, which [now derives from the header](../docs/concepts/protocol.md#the-commit) | 32 B at each node | the same |
| One row for a node, and an index for each party | Nothing: a node has 1.02 parties in a trade, and the index would cost more than the copies | argued |
| Flags packed by hand, and values that share their first bytes with the row before | about 400 B more, for a format that no type declares, and work in every read of a block | argued |
| Compressed blocks | little, since half of the bytes are random. And sizes would tell of memos | argued |
| Old history only in the backup | Nearly the aim, as only ids and live state would be kept twice. But a lost object store would then take a week of receipts with it, where now it takes nothing | argued, and refused |

**Why the aim is out of reach with two copies.** A receipt needs the mediator's signature, a salt for the header and for each leg, and the hashes that stand for the other legs. That is 161 random bytes
at each of 5.6 nodes, and the memos are another 370 B or so. Twice that is 2.5 KB before any name, amount, offset, id or contract. Less would take another receipt, or one copy.

**A wrong guess.** We expected most of the gain from keeping each fact once for a node, and not once for each party. The parties of a trade hardly ever share a node.

## At a counterparty, in format 8

The sizing page promised 400 bytes a trade for a node that is in every trade, and a counterparty on separate machines had over 1,000. That figure came from the cash issuer, which instructs nothing, and predated the copies for [rewinding](rewinding-a-stranded-node.md).
`weigh` had also passed over those copies, since they are among a replica's own rows (`03aba3eb`).

These are bytes for each committed trade at the counterparty, with three for each row's lengths. Each column is one run of 21 to 25 s, of `bench --counterparty --counterparty-cash --settle-within-ms 3000 --participants 12 --contracts 50000 --sites 3 --sequencers 6`.

| rows | stay for ever | instructed, 5,000/s, before | offers, 3,000/s, before | offers, 3,000/s, at `80f0a7c3` |
| --- | --- | --- | --- | --- |
| updates, with their proofs | | 244 | 211 | 212 |
| contracts and undo rows | | 48 | 53 | 54 |
| instructions' changes | | 91 | 207 | 196 |
| offers' changes | | | 423 | **208** |
| copies for rewinding | | 172 | 522 | **383** |
| ids and outcomes | yes | 54 | 58 | 58 |
| instructions' records | yes | 104 | 145 | 145 |
| offers, references, links and times of matches | yes | | 247 | 247 |
| **the files, with dead rows and indexes** | | **751** | **2,039** | **1,572** |

**The copies and the dead rows depend on how many trades are open at a flush.** Such a trade has its parcels, timers and pending request written, copied and deleted. So the size grows with the wait, and an overloaded run left 885 bytes for an instructed trade, 290 of them copies.

| change | what it gives | |
| --- | --- | --- |
| An own offer's change leaves out the terms, which its record keeps | 423 to 208 B. A stream that follows offers pays two look-ups for each change, which was not timed | built at `a328b068` |
| A new record of a trade or an instruction is not listed for rewinding, since it has its own date. Nor are an offer's two rows beside it | about 140 B with offers, and 25 without, reckoned from the keys | built at `d6a88414` |
| A node that has staged 256 KiB flushes every 5 s, and not every second | With the last, copies went from 144 to 45 B at 2,000 instructed trades a second, and the files from 750 to 629. With 1,500 offers, from 314 to 101, and 1,545 to 1,337. The later runs were of a `dev` build | built at `57108dda` |
| Copies only for the flushes that are synced | Most of what is left of them, at any rate | argued. Each flush would have to know what has changed since the last sync, and a mistake strands a member |
| A change of an instruction names its trade by a number | about 100 B with offers, whose ids have 30 letters | argued. No row has such a number |
| No row for the time of a match that is its first attempt's | 34 B for ever | argued. A missing row already has two other meanings |

**The later flush does nothing at the highest rates,** where 24 MiB are staged in under a second. The sizing page therefore gives 900 and 1,800 bytes, which are those of overloaded runs. No run was longer than 32 s, so none saw a large merge take dead rows away.
The usual mix hardly changed: 399 to 394 bytes at the cash issuer, which is in 78% of the trades, and 2,553 to 2,479 over 20 participants, with their set-up. All participants together kept 2.0 KB for an instructed trade, and 4.3 KB by offers in an overloaded run.

**A wrong guess.** We expected rows that nobody reads, and found none. Each table serves a promise: a stream, a receipt, a statement or a repeat.

## Pruning

A run on separate machines, at `25e018a` with two minutes of history, had a store of 2 GB and backups of 6.5 GB after 19 million trades. The sweep deleted row by row, and once a quarter was deleted the
store merged all of its runs, ids included. All of that was uploaded again, and the last six backups kept two or three such generations.

Now the core only moves marks. The store drops each file that lies behind a mark, and rewrites one that is a quarter behind it. Older backups stay only if they add no more than the newest takes.

`bench --participants 4 --contracts 200000 --rate 2500 --seconds 300 --history 20 --replicas 2 --seed 1`, once each, side by side, with `du` every 10 s:

| | `25e018a` | `480219d` |
| --- | --- | --- |
| the cash issuer's store, at the end | 113 MB | 100 MB |
| one replica's backups: after 100 s, 180 s, and at the end | 304, 569, 803 MB | 166, 165, 205 MB |
| written by that replica, for each trade | 3,843 B | 2,189 B |

We first dropped only updates by the file (`833ddde`), as they are most of the bytes. But the tombstones of contracts would still have set off the same merge, only later.
Range tombstones (argued) would make pruned rows vanish at once, but every layer from the transaction down would have to know them. With marks, only the readers of history do.
The price is that a row which is deleted in the ordinary way, such as a lapsed instruction's, keeps its space until its run is next merged.

## The list of files

Each backup wrote the whole list of the store's files to the disk twice and uploaded it, and a restore listed every object. Now a long run's list is written once, in pages (`788d00c`).
Parts have a folder of their own, which a restore lists only if they are few. `cargo run --release --example many_files -- FILES`, in memory, once each at a load of 115:

| files | which is a store of | a catalog | the median backup | a restore, and the pages that it reads |
| --- | --- | --- | --- | --- |
| 2,500 | 10 GB | 519 B | 0.07 ms | 0.07 s, 0.2 MB |
| 25,000 | 100 GB | 527 B | 0.1 ms | 0.05 s, 1.9 MB |
| 250,000 | 1 TB | 635 B | 1.5 ms | 1.6 s, 19 MB |

With 2.5 million files the example did not end within 100 s, and we did not find out in which part. **A restore still reads all pages, so it still grows with the store.** Reading a page only when it is needed would end
that, and was not built. And a missing part of a large store is noticed later than before, since no listing can both name every part and cost the same at any size.

## The replay after a restore

In the same long run, a wiped replica took 5.9 s early on, and 25 s after 26 million trades, of which 22 s were the replay. We take the cause to be that the first id of each submitter needed two blocks of every run, and that
the core asked for them one at a time. Since `8b49d58` a lookup asks all runs at once, a block comes with the next few, small tables are fetched before ids and contracts, and the node first fetches in parallel what its latest trades point to.
A test counts three round trips for twenty runs and a hundred submitters. That relies on ids that count up. With random ids, each trade of the replay still waits for a round trip or two until the ids are back.

Since pruning merges nothing, tombstones stay for longer. A start scanned the flights and the timers from their first keys, and so walked over all of those, a block at a time during a restore.
Both scans now begin at the earliest offset that can still have a row. A wipe at that age has not been run again.
