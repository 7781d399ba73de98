# Rewinding a stranded node

Each flush now stores the rows that it replaces, so a node whose log is resumed from before all of its states can make one exactly. That ends [4496](bugs/4496-resume-log-on-a-new-store-strands-a-member-on-a-new-disk.md) and [4497](bugs/4497-resume-log-on-a-new-store-and-an-old-disk-strands-all-members.md).

## The problem

The log is resumed from before every state that a member has. Its store has read on into the history that was given up, and the object store is lost. The plan was that the node rewinds its books by the history that serves exact reads, and withdraws its own consent.

## Why not that

This is a model's reading of the code, and that plan was not built.
Holdings, contracts and lots can be rewound, since `pool::holding_at` already reads them as of any offset. But they are a few of over a hundred tables, and the rest keep no history.

- **Offers carry how much has settled.** If the rows are dropped, and both sides give a partly settled offer again as the freeze tells them to, it matches afresh for its whole quantity. In 4497 every member is stranded, so both sides have forgotten. If the rows are kept, they count parts that were undone.
- **Twins would differ.** One may have an earlier store, and keep its instructions, while the other drops them. They then vote differently. So the withdrawal must go through the log, and must not count once the other twin has traded on.
- **The registry** may have changed in the lost time, and with it the numbers under which updates store names.
- **A holding's last offset** names it in reconciliation, and is not in its history once that has been pruned.

## The options

| option | outcome |
| --- | --- |
| Rewind the books, and drop all else | Can settle a part twice, as above |
| Keep every earlier state | It keeps every file that a merge has replaced. A node on a new disk has none |
| Keep a backup for each absent sequencer | It would end 4496 alone |
| **With each flush, store the rows as they were before it** | Exact, the same at both twins, and in the backups. Chosen. Each row that is changed costs a read and a copy, for as long as history is kept |

## How it is built

`participant/src/state/rewind.rs` adds pages of earlier values to each flush, among the rows that are a replica's own. They go with the history. A new table needs no code there.
Updates, changes, contracts and undo rows are only appended, so they get no copies: a rewind drops them beyond the ends that the rewound counters give. Pruning is not undone.

The node tries it last, after backups and earlier stores. It asks the log whether it has that flush's position, and then writes a new store, so the evidence stays as it is. It withdraws nothing, since the resumption freezes all consent anyway.

## What was checked

A test rewinds three nodes to each of seven steps, and compares every row. At the end of each simulated run without pruning, every store is rewound to the middle of the trading, and compared with a replay. Both scripts held at the first try.
The simulator's shell does not itself rewind a stranded node.

## What it costs

It was timed against its parent, alternately, on an idle machine of 32 cores, with `bench --sequencers 4 --seconds 30 --contracts 2000000`. Each cell has three runs.

| | median, ms | 99th percentile, ms | processor time for a trade, ms | participants' folders, MiB |
| --- | --- | --- | --- | --- |
| before | 14.5, 15.3, 14.9 | 34.9, 33.1, 31.7 | 3.20, 3.19, 3.17 | 570, 576, 558 |
| with the copies | 14.5, 14.7, 14.7 | 31.8, 31.4, 31.6 | 3.18, 3.20, 3.17 | 623, 631, 613 |

So it cost 9% more disk, and no time that showed. Those runs are too short for the cold reads of a large store, which are not measured.

## What is left

[942](bugs/942-a-member-waits-after-a-resumption.md) reaches the same last resort, and its script shows that it is gone too. `earlier_stores.rs` is now needed only for a resumption from before the upgrade, or beyond a short history.

## A wrong guess

This entry first said that the copies were too dear to try, and had no figure for that.
