# Runs on separate machines, up to format 4

> This was docs/performance-machines.md, and is kept whole, with the aims of its time. [The manual](../docs/performance.md) has the current figures and targets.

Small virtual machines, whose traffic goes through tunnels that use their own cores. **Every figure is from one run** of the full `peak`, with two
replicas of the main cash issuer. No guarantee broke in any. The canary audit passed on every machine after runs 25, 26, 27, 29, 30, 31 and 46, and was not run after the others.

| aim | measured | |
| --- | --- | --- |
| p99 of 50 ms at 4,000/s, for 30 minutes | 35.1 ms. On other machines, whose network stalled more often, 106 ms | met in one run of two |
| 99.9% within 1 s; latency and memory flat | 99.89% in that run, and 99.93% in the other. Latency is flat, and memory creeps up by 8% | **just missed** |
| within 2x of the floor | p50 19.4 ms against 15.5 for a plain trade; p99 35.1 against 19.9 for a blind one | met: 1.3x and 1.8x |
| no guarantee breaks under faults | 58 faults: every kind on every role, and power loss everywhere | met |
| sites 20 ms apart: p99 under 250 ms | 135 ms | met |
| the leader's site lost: others resume in 2 s | commits stopped for 0.42 s, and the others' waits were normal after 1.7 s | met |
| 12,000/s for ten minutes | p99 120 ms, and 99.98% within 1 s, on 13 machines | met |
| toward 40,000/s | 20,000/s holds for a minute. The most goodput was 27,246/s | **missed** |
| 1,000 participants: CPU and bytes within 1.5x | 1.45x and 1.00x on 151 machines, and the ledger keeps up | met there. On one shared machine **it did not keep up** |

## Lost power and lost disks, on the present store

The table above is from before participants had their [present store](../docs/operate/sizing.md). This is one run at `97eda43` of `bench --seed 7 --replicas 2 --seconds 330 --cluster …`, on 15 machines with
90 cores in all, whose disks lose unsynced writes with the power. A machine of participants lost power, then an object server's, and then all sequencers, participants and object servers
together. Three disks were wiped. Every guarantee held, and the canary audit passed on every machine. Of 1,292,845 fundable trades, 443 timed out and the rest committed.

| wiped at the peak | after about | ready after its start |
| --- | --- | --- |
| a replica of the cash issuer | 150,000 trades | 0.9 s |
| the busiest member, which has no replica | 870,000 trades | 1.7 s |
| a replica of the cash issuer | 1,100,000 trades | 3.0 s |

A trade wrote 27 KB and left 8.2 KB, which includes the wiped disks' old data, against aims of 20 and 3.5.
[The journal](machines-that-limp.md) has the runs with slow links, disks and processors.

## A day's trades

The aim is 72 million trades at 12,000 a second or more, with nothing getting slower. **It is missed.** [The journal](a-day-in-an-hour.md) has both attempts. The second was at `2f98ea1`, on 32 machines with 168 cores, with faults, and with two minutes of history:
`bench --seed 7 --replicas 2 --rate 19000 --seconds 3900 --drivers 3 --gzip-outcomes --cluster …`. Its record was not judged, and the canary audit was not run.

| aim | measured | |
| --- | --- | --- |
| 72 million trades | 61.2 million. The archive's pruning fell behind and filled its server's disk, which halted the ledger for six minutes | **missed** |
| CPU a trade within 20% of the first ten minutes | 31% more in minutes 45 to 55, when the cash issuer's node could take only 16,200 a second | **missed** |
| memory level | 14% more, nearly all of it in the first half hour | |
| a wiped node ready in 10 s at the peak | at nearly five times the peak, 4.3 and 7.1 s early on, and 32 s after 24 million trades. After 59 million, on the halted ledger, 4.7 and 5.8 s | not shown |

On a new ledger, the same machines took 24,000 a second for 70 s at `585f03b`. Every fundable trade committed, with a median of 100 ms and a p99 of 525, for 0.94 ms of CPU. The aim of 50,000 has not been tried.

## The machines

| layout | sequencers | mediators | participants | object servers | driver | cores |
| --- | --- | --- | --- | --- | --- | --- |
| 13 | 3 × 8 cores | with the sequencers | 6 × 8 | 3 × 2 | 1 × 8 | 86 |
| 10, 13c, 16, 19 | 3 × 8 | the same | 3, 6, 9 or 12 × 8 | 3 × 4 | 1 × 8 | 68 to 140 |
| 21f | 3 × 8 | 2 × 2 | 9 × 4 | 6 × 2 | 1 × 8 | 84 |
| 24 | 3 × 8 | 2 × 2 | 3 × 8 and 12 × 4 | 3 × 2 | 1 × 8 | 114 |
| 151 | 3 × 8 | with the sequencers | 6 × 8 and 138 × 2 | 3 × 2 | 1 × 8 | 362 |

A round trip takes about 1 ms with no delay set. Layout 13 had three zones 2 ms apart. Layout 21f kept its data on a disk that loses unsynced writes with
the power, where a sync takes 0.6-1.2 ms. The other layouts of runs 24 on used a plain one, at 0.3-0.5 ms. No setting of the kernel was changed.
From run 24 on, two or three ledgers ran side by side, each on machines of its own.

The machines were of two kinds, and we could not choose. Those of layout 24 lost up to 40% of their time to their hosts. The others lost none, but **their network falls
silent** between a few machines at a time, for 0.1 to 1.5 s, about once a minute or more often. Plain datagrams show that too, and also while the ledger is idle. It sets
the p99 of many runs, so the table also has the p99 of the median second.

## Every run

Build A is `fc2270c` less the eight commits that it was last rebased over, none of them to the sequencer. B is `86af223`. Runs 19 to 23 are
[experiments](sparing-the-leader.md) that switched between designs as they went.

| run | build | layout | trades/s, seconds | what else | p50, ms | p99 | of the median second | p99.9 | CPU a trade, ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 19 | as `0f15a78` | 24 | 4,000, 330 | 10 million contracts, as in runs 20 to 23 | 55.1 | 125 | 86 | 175 | 3.04 |
| 20 | the same | 24 | 4,000, 240 | | 39.2 | 71.4 | 61 | 92 | 3.12 |
| 21 | the same | 24 | 12,000, 160 | | 94.1 | 208 | 129 | 310 | 1.73 |
| 22 | as `1ca0cc2` | 24 | 4,000, 230 | | 34.3 | 67.7 | 54 | 110 | 3.55 |
| 23 | the same | 20 of those | 4,000, 310 | | 38.9 | 82.6 | 68 | 104 | 3.37 |
| 24 | A | 13 | 4,000, 60 | | 18.0 | 482 | 27 | 998 | 2.10 |
| **25** | A | 13 | 4,000, **1,800** | | 18.6 | 106 | 26 | 942 | 2.23 |
| **26** | B | 13 | 4,000, **1,800** | on other machines | 19.4 | 35.1 | 28 | 1,069 | 2.04 |
| 27 | A | 21f | 4,000, 1,200 | 45 faults | 18.1 | 4,917 | 28 | ∞ | 2.08 |
| 28 | A | 21f | 4,000, 240 | sites 20 ms apart | 98.4 | 135 | 128 | 473 | 1.57 |
| 29 | A | 21f | 4,000, 70 | the same; the leader's site lost | 109 | ∞ | 141 | ∞ | 1.58 |
| 30 | A | 21f | 4,000, 240 | the same sites; relays; 12 faults | 119 | ∞ | 228 | ∞ | 1.59 |
| **31** | A | 13c | 12,000, **600** | relays | 47.8 | 120 | 64 | 658 | 1.23 |
| 32 | A | 10 | 12,000, 60 | | 45.5 | 105 | 57 | 297 | 1.15 |
| 33 | A | 10 | 16,000, 60 | | 78.6 | 393 | 114 | 1,346 | 1.00 |
| 34 | A | 16 | 16,000, 60 | relays | 63.0 | 484 | 85 | 957 | 0.97 |
| 35 | A | 13c | 20,000, 60 | | 69.5 | 235 | 107 | 613 | 0.92 |
| 36 | A | 19 | 20,000, 60 | | 70.4 | 142 | 103 | 300 | 0.96 |
| 37 | A | 19 | 20,000, 60 | relays | 74.2 | 659 | 109 | 1,369 | 1.00 |
| 38 | A | 19 | 24,000, 120 | | 70.4 | 369 | 105 | 972 | 0.86 |
| 39 | A | 19 | 24,000, 60 | relays | 77.7 | 295 | 114 | 1,447 | 0.92 |
| 40 | A | 19 | 30,000, 60 | relays; goodput 27,246/s | 106 | 4,934 | 326 | 7,774 | 0.91 |
| 41 | A | 19 | 40,000, 60 | relays; goodput 17,076/s | 1,840 | ∞ | ∞ | ∞ | 0.86 |
| 42 | B | 151 | 24,000, 60 | goodput 19,949/s | 168 | 11,491 | 403 | ∞ | 0.95 |
| 43 | B | 151 | 4,000, 60 | | 15.9 | 41.3 | 25 | 130 | 2.24 |
| 44 | B | 151 | 4,000, 60 | relays | 15.3 | 29.5 | 25 | 123 | 2.39 |
| 45 | B | 151 | 4,000, 80 | 1,000 participants | 33.7 | 286 | 64 | 449 | 3.24 |
| 46 | B | 151 | 4,000, 80 | 1,000 participants; relays | 20.9 | 244 | 44 | 983 | 3.51 |

Runs 1 to 18, of earlier builds, are in [the journal](what-machines-uncovered.md#every-run).

## Thirty minutes at the peak

Run 26 took 8.2 cores of work on average, on 78, and the driver had 8 more. From the first three minutes to the last, the median second's p50 was between 17 and 19 ms, and its p99 between 25 and 29.

**The floor.** A round trip between zones took 2.05 ms, and a sync 0.3 ms. Three rounds of two round trips and a sync, with the client's own trip of 2.3 ms, come to 15.5 ms. A blind trade has a fourth round, or 19.9 ms.

**What took over a second** fell in seven seconds of the 1,800. The worst four came when one follower heard nothing from the leader for a second, and cost waits of up to 3.8 s.
None of its readers moved to another replica. We take it that it then trickled, which a reader does not yet count as a failure.

**Memory** of all nodes together was 16.2 GiB in the first third and 17.5 in the last, and was still rising. The sequencer's was level at 250-260 MiB, the cash issuer's went from 176 to 194, and a quiet participant's stayed at 80.
What grows is the middling participants, such as `p013` from 96 to 147 MiB, whose bounded caches are still filling. No node passed 285 MiB.

## Faults at peak

Run 27: one fault at a time, about 8 s apart, in a shuffled order. Power was off for 3 s, a replaced machine was away for a minute, and the rest lasted 6 s. Each
cell has the longest gap between commits, in ms, and in brackets the fundable trades that never committed, if any. A participants' machine has 14 to 23 of them.

| | the leader | a follower | a mediator | participants | an object server |
| --- | --- | --- | --- | --- | --- |
| power loss | 428 | 16 | 7 | 10 (408) | 8 |
| pause | 426 | 27 | 10 | 17 (243) | 11 |
| cut off | 564 | 127 | 7 | 12 (403) | 14 |
| hears nothing | 628 | 30 | 12 | 11 (587) | 8 |
| is not heard | 390 | 12 | 11 | 10 (335) | 38 |
| disk at 50 operations a second | 590 | 18 | has no disk | 15 | 16 |
| clock an hour ahead; behind | 8; 49 | 32; 8 | 9; 7 | 11; 7 | 11; 7 |
| machine replaced | 433 | 23 | 13 | 9, for one of the cash issuer's replicas | has the only copy |

**Power loss on every machine** but the driver's, role after role within 2 s, left a gap of 6.4 s, of which about 5 were without power. 5,647 trades timed out.

Run 30 had relays, and sites 20 ms apart. The first five kinds left gaps of 0.55 to 1.0 s on the leader and up to 0.5 s on a follower, and cost no trade. Power loss everywhere
left 6.0 s. Replacing a machine with 22 participants left 19 ms, but over its minute away 101,610 trades that needed them were refused or timed out.

## Sites

With 20 ms between sites, p50 was 98 ms and p99 135 ms (run 28). In run 29 the leader's site was cut off and lost its power for 15 s, and with it a mediator, one of the cash
issuer's replicas, 36 other participants and the archive. No commit was lost, and the longest gap was 423 ms. Of the trades that went on between the other sites, the slowest took 1.74 s.
14,933 that needed the lost site were refused or timed out.

## Capacity

![Goodput against machines](../docs/capacity-against-machines.svg)

Only 12,000/s was run for ten minutes. For a minute, 10 machines hold 12,000/s, and 13 or 19 hold 20,000/s. At 24,000/s most seconds are well inside the limit, and the run as a whole is not.
On 151 smaller machines it did worse. More machines add nothing, because **the ceiling is the cash issuer's one core thread**, through which most trades pass. It is 87% busy at the top of the swing to 36,000/s, and 93% at 45,000/s.

Two more are close behind. The leader sends 380-400 MB/s, of about 480 that its machine can: the log to each follower and to the archive, and to its own readers. And the driver's tunnel is 85-89% busy.
The leader's packets, which used to give out first, no longer do: relays cut those that it takes in from 54,000 a second to 22,000. At 40,000/s the driver itself is a second late.

## Growth

Relays were a way to send through a follower, which [has since been removed](one-loop-for-a-sequencer.md#relay-is-gone).

| on 151 machines | CPU a trade | of which sequencers | bytes sequenced | memory of all nodes | p50 | within 1 s |
| --- | --- | --- | --- | --- | --- | --- |
| 150 participants (run 43) | 2.24 ms | 0.41 ms | 3,481 | 14 GiB | 16 ms | all |
| 1,000 (run 45) | 3.24 ms, or **1.45x** | 0.38 ms | 3,492 | 59 GiB | 34 ms | 99.97% |
| 150, with relays (run 44) | 2.39 ms | 0.47 ms | 3,482 | 14 GiB | 15 ms | all |
| 1,000, with relays (run 46) | 3.51 ms, or **1.47x** | 0.60 ms | 3,515 | 58 GiB | 21 ms | 99.91% |

Without relays the median doubles at the top of each swing, and with them it does not. They cost the sequencers CPU: against run 43, run 46 is 1.57x.

**On one machine, 1,000 participants did not keep up with the peak.** There were four pairs of runs, of 20 s with 10 million contracts, and all shared its 32 cores with compilers and other clusters.
In the quietest (build B), 150 took 3.56 ms of CPU and 3,407 bytes a trade, with a p99 of 198 ms. 1,000 took 4.32 ms and 3,405 bytes, or 1.21x and 1.00x, and committed every fundable trade, but with a p99 of 7.6 s.
That ratio flatters, as a ledger that is behind works in larger batches. The other three pairs gave 1.8x to 2.4x, and were overloaded with 150 too.

## An estimate for 1,000 machines and 500 million contracts

**Not measured.** Contracts are the easy part. Fifty million take about 3 GiB of disk and 20 s to issue, so ten times that is about 30 GiB over all
participants, and a few minutes. With 1,000 participants, one on each machine needs 2 cores and under 1 GiB, and the few busiest need 8 fast cores.
The sequencer should see what it saw in run 46, since it pays for connections and not for machines: with relays, 65,000 packets a second at each of three replicas, at the top of the peak.
Five replicas would leave more room. So 4,000 trades/s should take about 14 cores of work, spread over some 2,000. 40,000/s needs what is not built: the cash issuer's work on
two threads or more, and a leader with 10 Gbit/s, or one that orders only hashes.

## What each role took in an early run

One minute of the full `peak` on 18 small virtual machines took this, in one run that `e31ef9a` recorded.

| | CPU a trade | cores, on average | memory | disk after that minute |
| --- | --- | --- | --- | --- |
| the sequencer's leader; a follower | 0.17 ms; 0.07-0.10 ms | 0.7; 0.4 | 240 MiB | 54 MiB |
| both mediators | 0.05 ms | 0.2 | | |
| the busiest participant | 0.13 ms | 0.5 | 200 MiB | 77 MiB |
| all 151 participant nodes | 1.72 ms | 6.9 | about 15 GiB | 3.1 GiB |
| three object servers | 0.06 ms | 0.2 | | 3.3 GiB |
| the driver | 0.32 ms | 1.3 | 0.9 GiB | |
