# Hot contracts

**A trade reserves an amount, waits its turn if earlier trades hold what it needs, and gets its contracts only when it
commits. No fundable trade of `peak` has aborted over a lock since.**

## The problem

30% of trades debit one contract. [The first version](first-version.md) locked it from request to verdict, so it
committed 60 to 85 trades a second and the rest aborted: 72 to 77% of hot trades at 1,000/s, and 99.97% at the peak.
Even with no hot share, 0.7 to 2.5% of fundable trades aborted, which is enough to make the p99 infinite.

## Splitting the holding, against reserving amounts

Splitting needs no new code, so we tried it first: the same trace, with the hot holding issued as more contracts, on
whole-contract locks (`20014e7`). Against it, reserved amounts (`d72829a`). Each trace is
`trace peak --scale 0.1 --rate 400 --seconds 15 --contracts 500000` with seeds 11, 12 and 13, about 6,000 trades, replayed
in turn on one eight-core machine.

| | `CONTENDED` aborts | hot trades aborted | p99, ms |
| --- | --- | --- | --- |
| locks, one contract | 564, 548, 585 | 31%, 29%, 31% | inf, inf, inf |
| locks, split into 64 | 68, 35, 58 | 1.7%, 1.0%, 1.7% | inf, 32, 75 |
| locks, split into 1,024 | 65, 51, 73 | 1.7%, 1.5%, 2.0% | inf, 46, inf |
| **amounts, one contract** | **0, 0, 0** | **0** | **13.0, 11.3, 13.3** |

Splitting removes nine aborts in ten, and that is at a tenth of the peak. 1,024 does no better than 64 because a payment
started [among the oldest 64](choosing-contracts.md); a wider spread would have helped, and was not tried. But any choice
that may not look at the locks collides sometimes, and someone has to know beforehand which holdings will be hot.

At full size and 2,000/s (`0c09ec0`, three runs) no fundable trade aborted, where the first version had lost 8,200 to
10,800 in runs of the same length. CPU per trade stayed at about 8 ms.

## Aborting, against waiting

A reservation can belong to a trade that is doomed at another node. Rejecting whoever comes next is simplest, so we built
both: rejecting at once (`3faa05f`), and waiting (`4cec4b9`). The traces are those of
`crates/harbourline/tests/contention.rs`, on a busy machine.

| | rejecting, three runs | waiting |
| --- | --- | --- |
| of 200 good payments that spend one contract to its last unit, among 20 doomed ones | 30, 25 and 20 aborted | none aborted |
| of 40 lots, each wanted by a doomed trade and then by two good ones | 24, 19 and 21 found no winner | each had one |

Each resource (a balance, a lot, a label, the room below 2^63) has a queue in the log's order, and a trade is granted what
the supply covers together with all before it. Waiters count too. Otherwise a later trade could overtake at one node and
wait at another, which is a deadlock. A wait ends at half the decision timeout, by the log's time, so that a trade stuck
behind a paused node does not pass the wait on.

The price is that a large waiting trade holds up small ones behind it, for a second at most.

## Dust

The first version deleted each consumed contract, which cost a write apiece and left tombstones for every scan to cross.
Now an account's contracts are a queue with a running total on each, and consuming them moves a pointer. Within one bulk
issue the end is found in doubling strides, so 100,000 contracts take some fifty reads. As a side effect the contracts of
any past moment are one range of rows, and the undo record no longer lists them.

We also weighed storing a bulk issue as a single row. It would make the 50 million contracts of `peak` about 120,000 rows,
which flatters the benchmark and does nothing for holdings that grew by trading, so every contract still has its row.

## What went wrong, and what is left

- The first queue looked at every waiter whenever one left. A review worked out that a member with 64 lots could use
  that to cost their issuer's node more than a second of CPU for each second of log. Now only a supply that has fallen
  costs a full look (`ad1c9fb`). Neither the attack nor the cure was timed.
- **Dust that arrived one payment at a time is still walked one row at a time**, and listed one run at a time in the
  update. We estimate 0.1 s for 100,000, and with millions the update would exceed the API's largest message. The cure is
  to record what was consumed as a range, which changes the API.
- Consumed rows stay on disk. Pruning history is not built.

Both have since been done: see [dust-as-ranges.md](dust-as-ranges.md) and [pruning-history.md](pruning-history.md).
