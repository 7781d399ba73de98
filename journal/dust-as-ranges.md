# Dust as ranges

**An account's contracts are keyed by their place in its queue. A payment finds its last contract in a few point reads,
and its update names one range.** Built in `a63988f`.

## The problem

[Hot contracts](hot-contracts.md) left one case open. Contracts were keyed by id, so only those of one bulk issue could be
skipped in strides. Dust that arrived one leg at a time was walked with an iterator and listed one run at a time. We had
estimated 0.1 s for 100,000, and never timed it. With millions the update would have exceeded the largest response. Also,
every payment opened an iterator, which the store that stages writes in memory makes dear.

## Finding the last contract

Each row holds the sum of all before it, so one read says whether it is the last one needed, and if not, on which side that is.

| option | verdict |
| --- | --- |
| Key the rows by their running sum, and seek | On paper only. It is one seek, but a seek is an iterator |
| Binary search by place | On paper only. About 17 reads in 100,000, even though most payments end at or near the front |
| Guess that the rest are like the contract just read | Two reads for equal contracts. But counterparties choose the sizes, and could make it linear |
| **Guess, and from the third read on halve every other time** | Built |

The tests count reads, and fail on a scan. Out of 100,000 equal contracts a payment takes two reads at most, and out of a
near-equal bulk issue three. With stretches of sizes from 1 to 2^39 it stays within 4 + 2 log2 n. On real processes, 100,000
contracts that came as separate legs are spent as one run, the same at owner and issuer. We did not time that debit.

The price is that a row now holds its id in the value, where the key used to share it with its neighbours. Backups
compress keys only, so a bulk issue's backup is larger, by our count some 10 bytes a contract.

## The API

A run gained `last`, and its count became 64 bits, which old clients read as before. What changed is its meaning: a
consumed run is no longer consecutive serial numbers, but all of the account's contracts from one id to the other. A client
that expands it by serial must change. Keeping the old list beside the range would have kept the unbounded message.

A range could hide a contract in its middle that was spent before. So the checker now also demands that it begins at the
oldest live contract, that both ends are live, and that count and sum are those of what lies between.

## Fewer and smaller rows

- **Most commits need no undo row.** Nearly every commit adds a contract to each account that it touches, a credit or the
  change. That row notes where the front was, in a few bytes, and a read of the past searches the queue for it. Only a
  payment without change, or a lot, still writes an undo row. A read of the past pays with a search of point reads.
- **A stored update says nothing twice.** A run is noted under its leg, so it needs no names. What a leg created follows
  from the leg. The party's own name is left out, and a consumed contract's offset is stored as its age.

`bench --scale 0.05 --contracts 20000 --seed 3 --rate 300 --seconds 25`, one run each, side by side on a machine at a load of
over 100. It was so busy that 6 to 7% of the 7,663 trades aborted in both.

| | `568e52f` | with this |
| --- | --- | --- |
| backups, all nodes | 41.5 MB | 33.2 MB |
| stores, write-ahead files included | 72.5 MB | 49.4 MB |

Both include mandates, memos and the rows of requests in flight, which did not change. The second line depends on when
RocksDB last flushed, so trust the first.

## What went wrong

We added `last` at the end of the tuple in which the check of the promises records a run. Its clients take the last
field for the lot, and crashed (`6bf6d9f`). The run after that held every promise about contracts, and
[broke another](a-send-that-went-out.md).
