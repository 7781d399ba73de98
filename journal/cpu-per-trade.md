# Where the CPU of a trade goes

> This decision has been partly replaced by [tags in place of signatures](tags-for-signatures.md), [one thread for a quiet participant](one-thread-for-a-participant.md) and [one loop for a sequencer](one-loop-for-a-sequencer.md).

The first version spent about 8 ms of CPU on a trade, over all nodes, and so filled a 32-core machine near 2,500 trades a
second. The aim is 2 ms. **These steps do not reach it:** on an idle machine they end at 4.6 ms at 4,000/s,
with a p99 of 67 ms, which also misses the line of 50 ms. That is one run of 15 s, with half a million contracts.

## The measure misled us

Until [the machine fell idle](#on-an-idle-machine), every run had 150 participants, seed 1 and 10 or 15 s, and was made once, on a machine whose load average was
between 45 and 130. We meant to judge each step by CPU per trade at 1,000/s, thinking it proof against other load. It is
not. A node that waits for a core finds more in its queue, and pays for one wake-up and one write instead of many:

| median wait, at 1,000/s | CPU per trade | code |
| --- | --- | --- |
| 28 ms | 6.8 ms | all six steps below |
| 121 ms | 5.8 ms | the first three |
| 1,297 ms | 4.3 ms | those, the filter, and one thread for a sequencer |
| 2,940 ms | 3.8 ms | all six, with 8 MiB buffers |

So a worse run looks cheaper, and **no step below has a total of its own that can be trusted**. What can be compared is one
function's or one thread's share of a profile, a microbenchmark, and two clusters that run at the same moment.

## The steps

Times are microseconds per trade offered, from `perf` at 1,000/s.

| step | why | before | after |
| --- | --- | --- | --- |
| No huge pages (`dd9cb82`) | Clearing fresh pages was the largest single item in the kernel | 111-319 clearing; 9,100-11,000 MiB resident in all | 22 or less; 5,800-6,000 MiB |
| Link and core on one thread, the API on one other, and a mediator on one (`1f0e643`) | A request passed from a worker to the core's thread and back, and a worker that is woken wakes its sibling | three threads between request and vote | one. The gain in CPU could not be told from the noise |
| AWS-LC for Ed25519 (`e14ba95`) | A trade takes about 13 verifications and 3 signatures | 41 to verify, 18 to sign | 32 and 7 (microbenchmark) |
| A Bloom filter on the write buffers, and 16 MiB for each instead of 32 (`09771fe`) | Searching the buffer's skip list was the largest item after the curve | 186-235 searching | 135 with the filter, 99 with 8 MiB too, in runs that also batched more |
| Two threads for a sequencer replica instead of four (`1535aeb`) | [Measured earlier](the-sequencers-log.md) | 632-850 for all three | 338 with two, and 338 with one, in runs that also batched more |
| Verify ahead on a second thread (`5894a1c`) | `p001` confirms nearly every trade, so its core's thread sets the ceiling | 157-203 on that thread | 92-120, and 55-60 on the other |

**16 MiB** is between the two sizes that were profiled. Issuing 15 million contracts took 14 s with 16 MiB and with 32,
side by side.

**AWS-LC accepts more than we do:** keys and signature points of small order. We check both ourselves, and a test holds the
result against `ed25519-dalek`'s strict verification on 2,048 crafted signatures. `curve25519-dalek` has an AVX-512 backend,
which we did not try, because it needs a compiler flag for the whole build.

**Verifying ahead** must not be able to change a decision. So the second thread hands the core nothing. It only calls the
same `verify`, which remembers good signatures. If it is late, the core does the arithmetic itself. It opens each view a
second time, which is why it starts only for a batch of four or more. The simulator covers the remembering, but has no
threads.

## On an idle machine

At the end we had the machine to ourselves for some minutes. One run each, at 4,000/s for 15 s, so between 2,000 and 6,000/s.
The same code had cost 2.5-3.0 ms a trade while the machine was saturated.

| | p50 | p99 | CPU per trade |
| --- | --- | --- | --- |
| one Raft entry in flight | 29 ms | 73 ms | 4.58 ms |
| two | 25 ms | 77 ms | 4.57 ms |
| three, as before, and kept | 25 ms | 69 ms | 4.77 ms |
| a sequencer with one thread (an earlier build) | 29 ms | 86 ms | 4.34 ms |
| with two, which we kept | 24 ms | 91 ms | 4.67 ms |
| with four | 29 ms | 94 ms | 4.81 ms |
| backups spread out (`3acbde6`) | 26 ms | 67 ms | 4.64 ms |

In runs of 8 s, one entry in flight had seemed to win, 40 ms against 49. The longer runs did not bear that out. Write
buffers of 4 MiB gave 60 ms against those 40. One sequencer thread is cheapest, but at 6,000/s its median was 58 ms against 38.

Waits by the second showed a spike that had nothing to do with the load: a p99 of 93-126 ms in the ninth second, at only
3,100/s, in three of the first six runs. We put it down to 150 nodes that had started together, and so all took a backup at
once. Each now waits a random part of its first interval, and the one run since had no such spike.

What remains is the top of the swing. The p99 is about 20 ms at 2,000/s, 40 ms at 4,500/s, and 60-80 ms near 6,000/s. There the
machine is 80% busy, and by the profile `p001`'s core needs about 95% of its thread, at 158 µs a trade.

## What failed

**The system's allocator.** mimalloc's fast path took 150-210 µs, which we read as cache misses that glibc's
last-in-first-out lists would avoid. Side by side: 6.76 ms with mimalloc, 6.78 ms without.

**Not merging bulk issues** (`61eb147`). The reader merges waiting batches into one write, and we blamed that for `p004`'s
peak memory while 15 million contracts are issued. Side by side it peaked at 204 MiB with merging and 236 MiB without, and
in three other runs with merging at 216 to 256. Sampling showed up to 151 MiB in mimalloc, which falls to 4-43 MiB after the
issue, and up to 91 MiB in RocksDB's heap. With `MIMALLOC_PURGE_DELAY=0` the peak was 176 MiB; we did not measure what that costs.
**So a bulk issue can take a node to its 256 MiB, and with 50 million contracts probably past it.**

**A fault test failed once,** `the_log_survives_one_lost_disk_after_another`, with "no trade was in flight". No guarantee
broke. The driver's sends were up to 57 ms late, and the burst of trades begins 40 ms before a fault, so the fault
seems to have struck before the burst went out. The test was left as it was, and the driver mended: a fault now
waits until the trades due before it are on their way.

## What is left

At 4,000/s on the idle machine, of 4.7 ms, of which the small participants take 3.3:

| | ms | |
| --- | --- | --- |
| the kernel | 1.07 | |
| RocksDB | 0.79 | The write buffer's skip list is the largest part |
| curve arithmetic | 0.70 | Every recipient verifies a request and a verdict. Only a change of protocol removes that |
| allocating, copying and comparing | 0.66 | |

A cluster with only 20 trades a second uses 1.45 cores, on heartbeats, ticks and quiet streams. That is up to 0.36 ms of each
trade at 4,000/s. We left it, because the promised freshness of offsets and the time to leave a frozen replica rest on those periods.

The driver fell from 1.0 ms to 0.5 ms with no change of its own. Most of that was agreeing on a key for each trade.
