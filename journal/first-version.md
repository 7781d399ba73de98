# The first version

> This decision has been replaced by [hot contracts](hot-contracts.md), [delivering keys](delivering-keys.md) and [a paused node](a-paused-node.md).

`9cc4477`, tagged `first-version`, is what every later version is measured against. It locks whole contracts, wraps a key
for each recipient of each trade, and simply waits for a silent node.

| figure | |
| --- | --- |
| p99 at the peak of 4,000 trades/s | **Infinite.** 4.4% of fundable trades committed within 1 s, a goodput of 174/s |
| Capacity | **No rate that was run meets the bounds**, not even 5/s. We estimate 2/s. No ten-minute run was made |
| Highest rate that it keeps up with, aborts aside | 1,000/s in each of three runs, and 2,000/s in one of two |
| CPU per trade, at 1,000/s | 10.7 to 11.4 ms per trade offered, and 14.1 to 14.9 ms per trade committed |
| Bytes sequenced per trade | 3,400 |
| Hot trades that abort | 1% at 5/s, 72 to 77% at 1,000/s, and 99.97% at the peak |
| Guarantees broken | None, in any of the 14 runs |

## How it was measured

A release build on a 32-core AMD EPYC virtual machine that ran nothing else. It held all the nodes and the driver, with
their data on one disk. Each run had a new cluster and a new seed:

```sh
harbourline bench --dir DIR OPTIONS --seed SEED
```

Without `--scale` that is full size: 150 participants, 600 parties and 50 million contracts. Twelve runs are below, the two
with a paused node are in [commit-order.md](commit-order.md), and none was left out. The host had other tenants. In the runs
marked †, the cores together waited 24 to 67 s for it, and in the one marked ‡, 280 s. In the others it was 12 s at most.

## Waits and aborts

Waits are in milliseconds. The p99 of all fundable trades is [the number](../docs/develop/measuring.md#the-job-and-the-number). That
of committed trades flatters, and is here to show queueing.

| `OPTIONS` | `SEED` | p99 | goodput | fundable within 1 s | hot aborted | `CONTENDED` | `TIMED_OUT` | committed: p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `--scale 0.1` (400/s, 60 s) | 230360334 | inf | 340 | 84.9% | 49% | 3,650 | 0 | 14.9 | 34.7 |
| `--rate 5 --seconds 120` | 881956384 | 16.4 | 5 | 99.7% | 1.0% | 2 | 0 | 9.0 | 14.8 |
| `--rate 50 --seconds 30` | 445092894 | inf | 49 | 97.7% | 7.5% | 35 | 0 | 9.4 | 15.2 |
| `--rate 400 --seconds 20` | 167762813 | inf | 338 | 88.4% | 38% | 889 | 0 | 10.3 | 18.0 |
| `--rate 1000 --seconds 20` | 524581217 | inf | 757 | 77.7% | 72% | 4,347 | 0 | 17.6 | 37.0 |
| the same † | 323408447 | inf | 744 | 76.2% | 77% | 4,666 | 0 | 22.3 | 55.1 |
| the same † | 923114424 | inf | 762 | 77.7% | 72% | 4,393 | 0 | 17.3 | 32.8 |
| `--rate 2000 --seconds 20` | 577539627 | inf | 1,152 | 58.7% | 93% | 14,890 | 0 | 37.1 | 1,744 |
| the same † | 826831481 | inf | 1,368 | 69.6% | 90% | 11,957 | 0 | 34.2 | 244 |
| `--rate 3000 --seconds 20` † | 109021305 | inf | 1,066 | 36.1% | 99.0% | 28,035 | 6,857 | 234 | 4,231 |
| `--rate 4000 --seconds 20` | 722492997 | inf | 174 | 4.4% | 99.97% | 20,314 | 50,310 | 1,413 | 5,501 |
| `--rate 1000 --hot 0 --seconds 20` ‡ | 872159571 | inf | 960 | 97.5% | | 494 | 0 | 39.8 | 130 |

**Capacity** needs 99.9% committed within 1 s. At 5/s the p99 is met, but 2 of 627 fundable trades lost the hot contract to
another, which is 0.3%. At 50/s it was 2.3%. That is about 0.05% for each trade a second, so the 99.9% should be lost near 2/s,
and the p99 near 20/s. Both are extrapolated, from 37 aborts.

**The hot holding commits 60 to 85 trades a second**, at any rate from 400/s to 1,000/s and in the better run at 2,000/s.
It is one contract, locked from a request to its verdict. Beyond that, verdicts take longer and it commits fewer: 8 trades in the
whole run at the peak.

**It is not only the hot holding.** With `--hot 0`, 2.5% of fundable trades still abort, so the p99 is still infinite. The
busiest bank's euros lose 5.7% of their trades. The host slowed that run, which lengthens locks. In the first ten seconds of
the other run with `--hot 0`, before its pause, 0.7% aborted.

**Overload is a collapse.** Nothing is refused, so requests queue until they time out, and goodput falls as the rate rises.
The swing takes the rate to one and a half times its mean, so "2,000/s" has seconds at 3,000/s. At the peak the driver too
was late, by 246 ms at p99. In all other runs that was under 18 ms.

## Waits by class

The p50 and p99 of committed trades, worked out from `outcomes.jsonl` and the trace.

| run | blind | the others | hot | not hot |
| --- | --- | --- | --- | --- |
| 5/s | 10.6, 16.4 | 8.5, 14.4 | 8.7, 17.3 | 9.1, 14.4 |
| 50/s | 11.2, 16.0 | 9.0, 13.3 | 9.2, 14.1 | 9.5, 15.3 |
| 400/s | 12.4, 20.7 | 9.7, 16.3 | 9.9, 17.1 | 10.4, 18.3 |
| 1,000/s | 21.3, 40.3 | 16.7, 34.6 | 16.4, 32.8 | 17.8, 37.3 |
| 1,000/s † | 26.2, 60.6 | 20.9, 50.6 | 20.3, 49.6 | 22.4, 55.4 |
| 1,000/s † | 21.0, 36.5 | 16.4, 29.6 | 15.8, 29.3 | 17.5, 32.9 |

A blind trade waits about a quarter longer at the median, which fits [its fourth round](three-ways-in.md) through the
sequencer. It aborts about as often. A hot trade never waits for its contract: it commits as fast as any other, or aborts.

## Costs

| run | CPU per trade offered, ms | per trade committed | bytes sequenced per trade offered | the driver's CPU per trade, ms |
| --- | --- | --- | --- | --- |
| `--scale 0.1` | 13.6 | 16.4 | 3,232 | 1.6 |
| 5/s | 300 | 308 | 3,379 | 18.8 |
| 50/s | 44.6 | 46.6 | 3,376 | 3.4 |
| 400/s | 15.0 | 17.3 | 3,381 | 1.5 |
| 1,000/s | 11.4, 11.0, 10.7 | 14.9, 14.7, 14.1 | 3,394, 3,397, 3,400 | 1.4, 1.5, 1.4 |
| 2,000/s | 9.3, 8.2 | 15.3, 12.0 | 3,400, 3,406 | 1.2, 1.2 |
| 3,000/s | 6.4 | 15.9 | 3,362 | 1.1 |
| 4,000/s | 5.7 | 51.8 | 3,233 | 1.0 |
| 1,000/s, `--hot 0` | 11.6 | 12.1 | 3,474 | 1.6 |

- **CPU.** At 5/s the 155 nodes use 1.6 cores, so the low rates mostly measure standing by. Even at 8.2 ms a trade, the peak
  would need 33 cores. A profile of the nodes at 1,000/s, taken on a busy machine, was flat: about 22% curve arithmetic, 28%
  kernel and 7% RocksDB's memtable.
- **Memory.** The nodes' peaks add up to 20,000 to 21,000 MiB at full size, at every rate. The median participant took 114 to
  125 MiB and the largest 258 to 344, a sequencer replica 129 to 346, and a mediator 34 to 101. At `--scale 0.1` the sum was
  2,855 MiB.
- **Disk.** The nodes' folders held 2,200 to 2,700 MiB after a run at full size.
- **Set-up** took 11 to 17 s at full size, 20 s in the run marked ‡, and 2.9 s at `--scale 0.1`.
