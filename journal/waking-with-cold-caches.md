# Waking with cold caches

At the peak, ordinary participants take 1.5 of a trade's 2.6 ms of CPU. The aim was to halve the whole. **We gained a tenth, and found nothing that would give the rest.**

On a quiet machine of 32 cores, their main threads took 1,500 µs a trade in 6.95 wake-ups at 4,000 trades a second, and 628 µs in 1.74 at 16,000. That is about 170 µs for each wake-up,
against a roofline of 45, and 340 µs for each trade. Nearly all of the wake-ups at the peak are a call, a notice, a request or a verdict, and could be merged only by making trades wait.
The profile is flat: no function of ours has 2%.

| change | result |
| --- | --- |
| **Time without a processor counts by half towards moving the core to its own thread** (`0b549821`) | Before, 1.3 to 3.1 wake-ups a trade were on cores' own threads, even on a machine that was half idle. Now next to none are. Together with [the API's changes](an-api-on-several-threads.md), CPU fell from 2.87 to 2.62 ms. |
| **One thread polls the pins and the revoked tokens** (`39e767ad`) | By count, an idle node wakes about six times a second less, of 40. |
| The program's code is on huge pages (`a7bc0767`, taken out in `65955f6e`) | It took 2.60, 2.55 and 2.63 ms, against 2.62, 2.57 and 2.77. |
| The heap is too, with `MALLOC_CONF=thp:always,metadata_thp:always,narenas:4` | It took 2.45, 2.58 and 2.51 ms. The median node held 66 MiB against 39, and the p99 was 46, 41 and 28 ms against 28, 31 and 32. |
| The same, with an arena for each thread | It took 2.38 and 2.47 ms, with 108 MiB, and a p99 of 69 and 25 ms. |
| A node sleeps on the log's socket alone ([the trial](waking-with-cold-caches.patch), which is unfinished) | Wake-ups fell from 1.09 to 0.70 a trade in one trial. |

## Wrong guesses

- **That the TLB was most of it.** On four cores of a busy machine, code on huge pages saved 9%, and the heap as much again. The quiet machine showed a third of that.
  Alignment also does nothing unless the page cache holds the file in huge pages. It does after `dd bs=128M`, and does not after the linker or `cp`. `MADV_COLLAPSE` mends that, but needs unsafe code.
- **That 150 copies of the program at random addresses defeat the branch predictor.** One run with `setarch -R` was within the noise.

## Quiet members

An idle participant now takes about 3.4 ms a second on a busy machine: 2.2 in its main thread, in 18 wake-ups, 0.95 in its backups, and 0.25 in polling files. A thousand were not run again.

- A third of the main thread's wake-ups are the leader's statuses. To read those only with the next batch would make admission levels and silences up to 150 ms late. That was argued, and left.
- A node with nothing new could check its backup less often. But each check renews its promise to the sequencer, and finds damage. That was left too.

## A second profile, by thread

This is `e3e5b222` in the profile `quick`, on a quiet machine of 32 cores, with `bench --seconds 10 --contracts 1000000`. The figures are for each trade, from `/proc/PID/task/*/schedstat`, in one typical run of five.

| threads | CPU, µs | of which in the kernel | waiting for a processor, µs | wake-ups |
| --- | --- | --- | --- | --- |
| main threads of the 140 quietest participants | 1,350 | 305 | 1,000 | 6.0 |
| their backups, blocking reads, flushers and polling of files | 75 | 12 | 115 | 0.7 |
| the next nine participants | 400 | 85 | 215 | 1.7 |
| the busiest | 95 | 20 | 40 | 0.4 |
| the leader's loop; its other threads | 212; 142 | 107; 91 | 2; 84 | 0.5; 1.5 |
| both followers | 325 | 200 | 150 | 2.6 |
| both mediators | 115 | 24 | 52 | 0.7 |
| the driver | 410 | 120 | 265 | 2.3 |

**Where the tenth went.** The quiet nodes' main threads are no dearer than when the whole took 2.6 ms, and they wake no more often. The one new item is the directory's rows, at 3 to 4% of such a thread.
Runs of one build range from 2.76 to 3.05 ms with what the host withholds, so much of the loss was probably the difference between two machines.

**A quiet node's thread** spends 32% in the core, 10% going to sleep, 9% in `writev`, 5% in `recv`, 5% in calls, 4% in streams of updates, and 3% agreeing on keys, which a longer run would not.
`strace` shows three system calls for most wake-ups: the wait, one read and one write. An answer and its update already leave together. So the kernel is under a quarter of a wake-up, and the rest is our code running cold.

**The p99 is the top of the swing.** Second by second, the median goes from 8 to 17 ms with the rate, and the p99 from 15 to about 40. The leader's loop is 85% busy on average, while the machine is 60% idle.

| trial, one run each | p50, p99 in ms | CPU, ms |
| --- | --- | --- |
| none, under the profiler, twice | 12.1, 34; 12.2, 31 | 2.76; 2.86 |
| Every file is in memory, so no sync costs anything. | 9.1, 29 | 2.84 |
| Flushers, mergers and backups run as `SCHED_IDLE`. | 11.8, 30 | 2.78 |
| Participants run as `SCHED_BATCH`, and so preempt nobody. The host withheld 3%. | 17.9, 41 | 2.83 |
| Each participant is pinned to one of 24 processors. | 14.8, 36 | 2.87 |
| The allocator has one arena and returns no memory. Quiet main threads then take 70% fewer page faults. | 12.1, 28 | 2.90 |

So we were wrong to suspect syncs, backups and merges of the p99. Syncs cost 3 ms of every wait, and little of the tail.

## More trials that gave too little

These are single runs of `c4f92034` with switches, made in the same way. Two runs with no switch took 3.08 and 2.94 ms, so a difference under 5% means little.

| trial | load | quiet nodes' wake-ups a trade, without and with | CPU in ms, without and with |
| --- | --- | --- | --- |
| A side's own notice waits up to 20 ms for its next batch (`a2780912`, since taken out). | the peak | 5.84; 5.75 and 5.70 | 3.12; 3.08 and 2.94 |
| | all instructed | 6.29; 5.92 | 3.77; 3.81 |
| The client lets calls gather, which it had done untimed. It stays. | 16,000 a second | 1.49; 1.35 | 1.28; 1.28 |
| A node also sleeps on the log's socket alone, for up to 12 ms. | 16,000 a second | 1.35; 1.04 | 1.28; 1.21 |

**We had expected a side's own notice to be two or three wake-ups of eleven, and it was 0.4 of six.** Probably most sides are on nodes that get another envelope within milliseconds anyway.
It made each answer to `Instruct` late for no gain that we could show, so it went.

The sleep on one socket again looks like 5% near capacity, and is still not built. It holds up every call and read, so it needs a rule for when the log's batches are both frequent and spaced out.

**The driver did not get cheaper.** With 4 or 6 threads in place of 16 it took 6 to 11% more CPU at 4,000 and 7,000 a second, although the p99 of its lateness fell from 2 ms to about 1.
At 16,000, 8 threads and a pacer that ticks each millisecond took 216 µs against 222. We guessed that large futures were its cost, but a call's come to only 2 or 3 KB.

A build with fixed addresses and for `x86-64-v3` was meant to bound what flags can give. Our script did not find its binary, so that is not measured.
A committed profile for the compiler was only argued: it goes stale with every change.
