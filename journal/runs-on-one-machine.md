# Runs on one machine, up to format 4

> This was docs/performance.md, and is kept whole, with the aims of its time. [The manual](../docs/performance.md) has the current figures and targets.

[measuring.md](../docs/develop/measuring.md) defines the job and its figures. This page says where we stand on **one machine**, misses included.
[performance-machines.md](runs-on-separate-machines.md) has the runs on separate machines, and the aims that need them.

A run is at full size, 150 participants and 50 million contracts, with all nodes and the driver on one 32-core virtual machine that runs nothing else. The rate
swings between half and one and a half times its mean. Each run took a new seed unless its command gives one, and no guarantee broke in any run in a table.

A host sometimes holds its machine's processors back. **The figures from `3763c3f` are from such a disturbed machine**, whose processors waited for 6 to 19% of the time
that they worked. Those from `cff0310` and `dac49ad` are from quiet ones, where that was under 1%, except for 2.7% over the second run at the peak and the run at 32,000/s together.

| aim | measured | |
| --- | --- | --- |
| [at the peak](#at-the-peak), p99 of 50 ms | 33.5, 28.2 and 24.7 ms. On the disturbed machine, 283 ms | met on a quiet machine only |
| p50 of 5 ms, p99 of 10 ms and 1.5 ms of CPU a trade, for ten minutes | over 30 s, the medians of three runs are 10.6 ms, 28.2 ms and 2.52 ms. Ten minutes were not run | **missed**, all three |
| p99 and CPU no worse than at `33de29a` | 0.77 times its p99, and 0.77 times its CPU | met |
| half of its p99, and 60% of its CPU | the same | **missed** |
| [20,000/s](#capacity) for ten minutes, at 0.8 ms of CPU a trade | it did not hold for 20 s: p99 11 s, 83% within 1 s, and 1.01 ms | **missed** |
| [at twice capacity](#overload), goodput above 80% of capacity, on a busy machine too | 16,215/s when offered 20,000/s, but 2,351/s when offered 32,000/s. On the disturbed machine, 2,886/s when offered 20,000/s | **missed** |
| a member's share follows what it offers | the busiest is the worst served: 49% of its trades were on time at 20,000/s, against 83% of all, and 0.4% at 32,000/s, against 7.5% | **missed** |
| [an idle consortium](#idle-and-with-a-thousand-participants) of 150 uses under half a core | 0.37 cores at most. On the disturbed machine, 0.42 to 0.59 | met on a quiet machine only |
| with 1,000 participants, at most 1.5 times the CPU a trade | 1.40 times, with a p99 of 180 ms. On the disturbed machine 1.19 times, but it did not keep up | met |
| [with deadlines](#instructions-that-wait), a p99 within 1.5 times that without | 75.6 ms against 43.7, which is 1.73 times. It was 40.6 against 53.5 at `6574a59` | **missed** in the latest run |
| with deadlines, a p99 of 50 ms, and ideally 20 | 75.6 ms, and 113 on the disturbed machine | **missed** |
| overload is never shown as expiry | no fundable trade expired with deadlines at 16,000/s. Without deadlines, 18 did at 20,000/s and 21,968 at 32,000/s | **missed** far beyond capacity |
| a million instructions wait, and a chain of ten settles in 0.5 s | all settled in 47 s, and the chain in 130 ms (`6574a59`) | met |
| a trade [writes](#bytes-on-disk) 20 KB at most, with the cash issuer replicated | 23.6 and 23.7 KB over 40 s | **missed** |
| it leaves 3.5 KB at most | 12.8 and 13.0 KB over 40 s, much of which is the set-up's | **missed** in so short a run |
| from 2 s after a sequencer [begins to limp](#machines-that-limp), a p99 within twice what it was, and no trade lost | 35 to 49 ms, against 33 to 39 in calm, and none lost | met for the four faults that were run |
| commits stop for 250 ms at most when the leader dies | 81 ms, before format version 2 added a wait of 130 ms | met then |
| the lead does not move in calm, or at twice capacity | it moved in one of eight short runs at 4,000/s on quiet machines, and in both runs under overload there. We did not record why | **missed**, as far as we can tell |
| an ordinary participant under 256 MiB | at the peak, 42 MiB for the median, and 182 to 197 for the largest | met |

These aims were not measured here: a wiped node's return after 13 million trades, the gap when the leader is stopped on purpose, and 30 calm minutes.
[sizing.md](../docs/operate/sizing.md) has what is known of restores, and [the journal](machines-that-limp.md) has more runs with machines that limp.

## What the fixes of format version 2 cost

The other figures on this page are from before those fixes. `harbourline bench --seconds 30` was timed alternately on a quiet machine, three runs each.

| | `544b398` | `693d595` |
| --- | --- | --- |
| p50, ms | 11.4, 10.5, 13.7 | 10.6, 10.9, 11.7 |
| p99, ms | 50.2, 27.6, 61.3 | 27.7, 28.4, 32.1 |
| p99.9, ms | 81, 71, 97 | 51, 39, 75 |
| CPU a trade, ms | 2.60, 2.43, 2.61 | 2.46, 2.56, 2.67 |
| bytes sequenced a trade | 3,193, 3,194, 3,189 | 3,193, 3,193, 3,192 |

No cost shows at the peak. The host held the processors back in the third run of `544b398`, so the lower p99 is no gain.

Recovery was timed in the same way, with `--seconds 40 --fault 10000:kill:sequencer-leader:3000 --fault 25000:kill:sequencers:1000`. No guarantee broke.

| | `544b398` | `9eedd8e` |
| --- | --- | --- |
| a killed leader is ready again after, s | 1.7, 1.0, 1.0 | 1.6, 1.1, 1.6 |
| all sequencers are ready again after, s | 1.5, 1.3, 1.4 | 1.4, 1.5, 1.4 |
| all is normal after that fault within, s | 4.0, 6.8, 2.2 | 9.5, 2.9, 2.4 |
| p99 of the whole run, s | 3.11, 2.65, 2.66 | 2.80, 2.76, 2.78 |
| trades that timed out | 72, 30, 48 | 26, 44, 23 |

The costs are in availability and in formats. [Each bug's entry](README.md#bugs) has its own, and these are the largest.

- Data, links and receipts of format version 1 are [refused by name](../docs/operate/upgrade.md), so a cluster must be made anew.
- After most sequencers have restarted, nothing is ordered until the object store, every participant's node or governance has vouched for the log.
- A leader orders nothing while no majority has answered it lately, and an election after a stall waits up to 1 s for the object store.
- After a leader has died, its successor waits out its lease, so ordering resumes no sooner than 130 ms later. The recovery table above is from before that change.
- No restore of a participant begins until a sequencer serves.
- A batch with a revocation or a cancellation waits for one more sync.
- Participants keep up to two more backups, twins keep the longer of their two histories, and every disk holds a small reserve.

## What the fixes of format version 3 cost

`harbourline bench --seconds 30` was timed alternately again, three runs each, on a machine that ran nothing else.

| | `544b398` | `31616da` |
| --- | --- | --- |
| p50, ms | 36.9, 24.0, 14.8 | 41.3, 11.3, 11.6 |
| p99, ms | 133.0, 66.5, 85.3 | 112.6, 28.7, 32.5 |
| p99.9, ms | 198, 82, 115 | 161, 49, 60 |
| CPU a trade, ms | 2.82, 2.73, 2.60 | 2.84, 2.67, 2.69 |
| bytes sequenced a trade | 3,158, 3,173, 3,179 | 3,158, 3,192, 3,190 |
| time for which the host held the processors back, s | 152, 89, 51 | 178, 2, 3 |

No cost shows at the peak. The waits follow the last row, so the lower p99 is no gain. Recovery was not timed again. These are the largest other costs.

- Data and links of format version 2 are [refused by name](../docs/operate/upgrade.md), so a cluster must be made anew.
- If one of three sequencers is down, and the other two lose touch for 0.6 s, they elect no leader until the object store or every participant's node has vouched for the log.
- A resumed log waits for the object store or for every participant, and a replica answers no client until its member has accounted for the lost history, which takes up to 20 s if its twin is away.
- A revocation or a cancellation waits for one upload to the object store, and so do the answers that would show it.
- A missing leg is waived only once every participant has answered or been suspended.
- A node may keep up to an hour more of history, and its outbox 16 MiB more.
- What a member reads again, and what a token reads, is paced, so a low quota slows a restore.

## What the fixes of format version 4 cost

`harbourline bench --seconds 30` was timed alternately once more, three runs each, on a machine that ran nothing else. Its host held the processors back for under 5 s in each run.

| | `544b398` | `5b2be06` |
| --- | --- | --- |
| p50, ms | 12.8, 11.9, 11.8 | **14.1, 14.3, 13.8** |
| p99, ms | 39.8, 35.3, 33.5 | 33.3, 37.8, 30.0 |
| p99.9, ms | 58, 78, 52 | 44, 56, 37 |
| CPU a trade, ms | 2.71, 2.62, 2.70 | 2.65, 2.79, 2.52 |
| bytes sequenced a trade | 3,189, 3,192, 3,192 | **4,153, 4,153, 4,154** |
| written to disk a trade, KB | 22.1, 22.4, 22.1 | **26.3, 26.4, 26.2** |

The median wait is 2 ms longer, and the log takes 30% more bytes, which **misses** the aim of 4,096 a trade. The bytes are the price of [padding names and ids](bugs/600-sizes-tell-parties-apart.md), so that no length tells parties apart.
No cost shows in the p99 or in CPU.

The final code, `fe12ef6`, was run three times on another machine of 32 cores, with no runs of `544b398` beside it. It had a p50 of 13.7, 13.3 and 14.6 ms, a p99 of **63.3**, 47.7 and **56.0** ms, 3.22, 3.10 and 3.37 ms of CPU a trade, and about 4,150 bytes sequenced a trade.

It was then timed alternately with `544b398`. The host held the processors back in the first two pairs of runs, so only the third compares waits.

| | `544b398` | the final code |
| --- | --- | --- |
| p50, ms | 26.8, 20.9, 12.1 | 57.8, 17.9, 13.7 |
| p99, ms | 109.9, 66.9, 31.4 | 150.5, 46.2, 34.2 |
| CPU a trade, ms | 2.78, 2.70, 2.56 | **2.83, 2.85, 2.67** |
| bytes sequenced a trade | 3,167, 3,177, 3,191 | **4,115, 4,149, 4,151** |
| processors held back, s | 103, 72, 3 | 224, 27, 1 |

Recovery was timed alternately, with `--seconds 40 --fault 10000:kill:sequencer-leader:3000 --fault 25000:kill:sequencers:1000`. No guarantee broke.

| | `544b398` | `ac0ad77` |
| --- | --- | --- |
| a killed leader is ready again after, s | 2.1, 1.0, 1.0 | 1.1, 1.1, 1.1 |
| all sequencers are ready again after, s | 1.5, 1.0, 1.0 | **1.6, 1.5, 1.5** |
| all is normal after that fault within, s | 3.3, 2.5, 2.0 | 5.0, 3.0, 2.4 |
| p99 of the whole run, s | 3.05, 2.21, 2.14 | 2.90, 2.86, 2.78 |

At the median, a restart of all sequencers takes half a second longer. These are the largest other costs.

- Data and links of format version 3 are [refused by name](../docs/operate/upgrade.md), so a cluster must be made anew.
- If one of three sequencers is down and a participant's node is away, a clock that steps forward by 50 ms halts ordering until either is back. So does [a pause of a second](bugs/135-a-snapshot-that-no-witness-contradicts.md#a-snapshot-that-looks-like-a-pause) of another sequencer's whole process.
- After most sequencers' machines have been suspended, or their clocks stepped by 50 ms, ordering goes on up to 2 s later.
- If most sequencers start after an outage of the object store, or on a new one, ordering [waits for every participant's nodes](bugs/800-old-disks-vouched-for-themselves.md), or for `resume-log`.
- `resume-log` needs every sequencer that is not retired to be up, and names no offset until the log's end is 10 s old. After a fork, a mandate that was narrowed or granted again on the kept branch is revoked too.
- Each position says where its branch was last started, which adds about 33 bytes to every entry, and to every batch that a member is sent. That was not timed.
- Entries, orders, marks of overload, the leaders' notes and the catalogs of backups have a few more fields. In the API, `AbandonedRange` has `doubted_through`, which an older verifier of receipts passes over.
- After a fork, clients may undo more than was lost, and a member that was away can halt the log for one more order. So can one whose lost history [was started twice](bugs/810-a-branch-that-was-started-twice.md), with no fork.
- If nothing shows where a lost history left the log, every earlier gap of the log counts as abandoned. Members then [revoke narrowed mandates](bugs/913-a-deposed-leaders-offsets-are-never-in-doubt.md), and at worst all of them revoke every mandate and cancel every open instruction. That needs no fork, if the lost history was started twice.
- After a fork with a slow clock, keys alone no longer prove the receipts of the kept branch from the fork to the order. If the fork's place is unknown, they may prove none from before the order.
- After a start, a participant's replica keeps every backup from its anchor on, and lets no more of the log go, until the archive has reached its last backup.
- A sequencer that restarts with entries that were never committed copies them to a file of about 12 MiB at most, and keeps eight such files.
- A cancellation may wait up to 10 s for its own instruction.
- Each node has one more thread, a sequencer two, and each connection one more exchange of keys.

## At the peak

```sh
harbourline bench --seconds 30
```

The two commits were timed alternately, three runs each.

| | `33de29a` | `cff0310` | ratio of the medians | aim |
| --- | --- | --- | --- | --- |
| p50, ms | 13.9, 14.3, 13.7 | 12.0, 10.6, 10.1 | 0.76 | 5 ms |
| **p99, ms** | 36.5, 38.4, 36.5 | **33.5, 28.2, 24.7** | 0.77 | 10 ms, and a ratio of 0.5 |
| p99.9, ms | 50.2, 55.2, 60.2 | 46.3, 68.2, 68.0 | **1.23** | |
| CPU per trade offered, ms | 3.26, 3.33, 3.21 | 2.63, 2.52, 2.40 | 0.77 | 1.5 ms, and a ratio of 0.6 |
| fundable trades committed within 1 s | all | all | | 99.9% |
| bytes sequenced per trade | 3,428, 3,427, 3,427 | 3,191, 3,195, 3,194 | 0.93 | 4,096 |
| written to disk per trade, KB | not reported | 22.2, 22.3, 22.0 | | 20 |
| memory of the median participant, MiB | 129, 125, 128 | 41, 42, 42 | 0.33 | 256 |
| memory of the largest, MiB | 242, 243, 215 | 186, 197, 182 | 0.77 | 2,048 |
| times that a sequencer took the lead once the clock had started | 0, 0, 0 | **1**, 0, 0 | | 0 |

The ranges of p50, p99 and CPU do not overlap. **The p99.9 is worse in two runs of three.** Each of those had one second, among its last two, with a p99 of 96 or 97 ms, and we do not know why.
The changes of leader are counted from the sequencers' logs, to their end, so one may have come while the cluster was being stopped. That did not happen in any of five runs at `dac49ad`, in which
the lead stayed where it was from the start of the clock.

**It needs the machine to itself.** On the disturbed machine, `bench --seconds 20` at `3763c3f` had a p50 of 42 ms, a p99 of 283 ms and 3.12 ms of CPU a trade. `33de29a` was not run there,
so we do not know whether it would have suffered as much.

**The floor.** Three rounds of two round trips and a sync would take about 1.5 ms here. Our sequencer alone took 1.25 ms a round when measured for `6d2669c`,
so about 4 ms. A trade now waits for [two syncs](../docs/concepts/protocol.md#early-verdicts), and the floor has not been measured again.

![Wait against load](../docs/plots/wait-against-load.svg)

That is `harbourline plot` of **earlier runs**: `6d2669c` at `--rate` 4,000, 9,000 and 12,000, and `first-version` at 500 and
4,000. The run at 9,000 and those of `first-version` may have shared the machine.

## Idle, and with a thousand participants

The idle consortium is that of `trace peak`, made with `consortium`, `init` and `up`, and has no contracts and no clients.
At `dac49ad` its 155 processes kept **0.37, 0.37 and 0.36 cores** busy in three successive periods of 10 s, by their times in `/proc`, against an aim of 0.5.
At `3763c3f`, on the disturbed machine, they kept 0.42, 0.59 and 0.52.

| one run of `bench --seconds 20` | commit | p50, ms | p99, ms | within 1 s | CPU a trade, ms | memory of the median participant, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| with 150 participants | `dac49ad` | 11.9 | 30.6 | all | 2.56 | 43 |
| `--participants 1000` | `dac49ad` | 16.5 | 180 | all | 3.58 | 39 |
| with 150, disturbed | `3763c3f` | 42 | 283 | all | 3.12 | 43 |
| `--participants 1000`, disturbed | `3763c3f` | 153 | 2,721 | 82.5% | 3.72 | 40 |

With a thousand at `dac49ad`, two sequencers raised `SEQUENCER_SLOW` during the set-up, and the lead moved then. In the last run, which the host held back more than any other, 11 of 78,411 fundable trades never committed.

## Bytes on disk

One run of each. Both figures include what of the set-up is stored after the clock starts, which is much of a short run. No run here was long enough to leave that out.

| command | commit | written per trade, KB | left per trade, KB |
| --- | --- | --- | --- |
| the aim, with the cash issuer replicated | | 20 | 3.5 |
| `bench --seconds 40 --replicas 2`, whose p99 was 29 ms | `dac49ad` | **23.6** | **12.8** |
| the same on the disturbed machine, where its p99 was 131 ms | `3763c3f` | **23.7** | **13.0** |
| the 120 s [with limping machines](#machines-that-limp), and no replica | `3763c3f` | **21.0** | **7.1** |

## Machines that limp

One run at `3763c3f`, on the disturbed machine. Each fault lasts 8 s.

```sh
harbourline bench --seconds 120 \
  --fault 20000:slow:sequencer-leader:8000:delay_ms=30 --fault 42000:slow:sequencer-leader:8000:mbit_s=200 \
  --fault 64000:stutter:sequencer-leader:8000:runs_percent=50 --fault 86000:slow:sequencer-follower:8000:delay_ms=30 \
  --fault 108000:kill:sequencer-leader:8000
```

| fault | p99 before, ms | in its first 2 s | from 2 s on | in the worst second of those | longest gap between commits, ms | changes of leader |
| --- | --- | --- | --- | --- | --- | --- |
| the leader's packets are 30 ms late | 329 | 252 | 49 | 53 | 81 | 1 |
| the leader's link carries 200 Mbit/s | 34 | 490 | 43 | 47 | 43 | 1 |
| the leader runs for half of the time | 33 | 155 | 40 | 47 | 57 | 1 |
| a follower's packets are 30 ms late | 39 | 121 | 35 | 40 | 23 | 0 |
| the leader is killed | 42 | 153 | 61 | 78 | 81 | 1 |

Every fundable trade committed within 0.6 s, and the lead moved at no other time. The run's first 20 s were slow with no fault, so the first row is better judged against the others' calm, of which it is also within twice.
Lost packets, slow disks, mediators and participants were not in this run.

## Instructions that wait

One run of each, of `bench --seconds 20 --blind 1`, in which every trade is instructed by its sides. The runs at `6574a59` had `--seed 7`, and those at `3763c3f` were on the disturbed machine.

| | further options | commit | p50, ms | p99, ms | CPU a trade, ms | sequenced bytes a trade |
| --- | --- | --- | --- | --- | --- | --- |
| to fail at once, 4,000/s | | `dac49ad` | 24.3 | 43.7 | 2.86 | 5,179 |
| with a deadline, 4,000/s | `--settle-within-ms 3000` | `dac49ad` | 30.4 | **75.6** | 3.10 | 5,379 |
| to fail at once, 4,000/s | | `3763c3f` | 38.7 | **627** | 3.33 | 5,163 |
| with a deadline, 4,000/s | `--settle-within-ms 3000` | `3763c3f` | 37.1 | **113** | 3.45 | 5,377 |
| to fail at once, 4,000/s | | `6574a59` | 28.3 | 53.5 | 3.96 | 5,178 |
| with a deadline, 4,000/s | `--settle-within-ms 3000` | `6574a59` | 24.0 | 40.6 | 3.78 | 5,389 |
| with a deadline, 8,000/s | `--settle-within-ms 3000 --rate 8000` | `6574a59` | 80.5 | 812 | 2.43 | 5,345 |

The aim is a p99 with a deadline of at most 50 ms, ideally 20, and within 1.5 times that without. **The latest run misses all three**, where that at `6574a59` met two.
They are single runs on different machines, so we cannot tell whether the code became slower. At 8,000/s every fundable trade settled and 99.5% did so within a second, so that is
about the capacity of this path.

Beyond it, at `cff0310`, `bench --seed 7 --seconds 15 --blind 1 --settle-within-ms 3000 --rate 16000 --contracts 5000000` settled 10,652 trades a second, with a goodput of 8,910.
The other fundable trades were refused for overload, and **none expired**, where [7,798 had](instructions-under-overload.md#what-the-full-size-showed) in 20 s at `6574a59`.
On a starved machine [some still do](reporting-overload-in-time.md#what-is-left).

`scripts/waiting BINARY DIR` adds a chain and a backlog to the peak at 1,000 trades a second, with all 50 million contracts. Each of those is a delivery of one leg, and the backlog is owed by 100 parties in 20 securities.
This is one run, at `6574a59`.

| aim | measured |
| --- | --- |
| a chain of ten, instructed last link first, within 0.5 s of its funds | 130 ms |
| a million cost next to no processor time while they wait | all nodes together kept 0.86 cores busy, against 0.87 with none waiting, and 0.82 after the faults |
| they survive restarts and lost disks | every node was killed, and then 21 participants were wiped. Each was ready within 1.3 s |
| they settle within 100 s of their funds, and none twice | all of them in 46.7 s, and the checker found nothing |
| other trades meanwhile keep a p99 under 250 ms | 175 ms, over the 47,969 that committed |
| they take bounded memory | the median participant had 67 MiB at most, and the largest 127 |

## Capacity

**20,000/s does not hold**, even for 20 s, as [the next table](#overload) shows. No lower rate has been run for ten minutes on one machine since participants got their present store.
These are the last such runs, one each of `bench --seconds 600 --rate RATE`, on different machines. [The journal](capacity.md) has the steps between them.

| mean rate | commit | p50 | p99 | within 1 s | turned away at least once | CPU a trade | largest participant | |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9,000/s | `6d2669c` | 43 ms | 148 ms | all | | 1.97 ms | 250 MiB | held |
| 10,000/s | `0e8ec17` | 82 ms | 5.9 s | 95.7% | 2.9% | 1.95 ms | 341 MiB | **missed** |
| 10,500/s | `0e8ec17` | 176 ms | inf | 78% | 12.7% | 1.79 ms | 453 MiB | **missed** |
| 12,000/s | `3e9a313` | 66 ms | 630 ms | 99.42% | 0.7% | 1.65 ms | 311 MiB | **missed** |

So 9,000/s is the only rate that has held on one machine. The host held the run at 10,500/s back for 9% of its time. Memory was still growing at the end of the run at 12,000/s.

## Overload

One run each of `bench --seconds 20 --rate RATE`, but the run on the disturbed machine lasted 30 s.

| mean rate | commit | goodput | committed | p50 | p99 | within 1 s | for the worst served member | fundable trades that expired | CPU a trade | the driver's p99 lateness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000/s | `33de29a` | 13,028/s | 18,322/s | 596 ms | inf | 67% | 26% | at most 347 | 1.27 ms | 163 ms |
| 20,000/s | `cff0310` | 16,215/s | 19,604/s | 381 ms | 11.2 s | 83% | 49% | 18 | 1.01 ms | 66 ms |
| 20,000/s, disturbed | `3763c3f` | **2,886/s** | 16,547/s | 2.9 s | inf | 15% | not recorded | 37,106 | 1.18 ms | 662 ms |
| 32,000/s | `cff0310` | **2,351/s** | 26,431/s | 5.7 s | inf | 7.5% | 0.4% | 21,968 | 0.93 ms | 2.7 s |

**When the machine itself runs out, goodput collapses.** At 32,000/s most trades still commit, but seconds late. The driver shares the machine and was itself late, which is part of every wait.
[The doors](overload.md) refused 25,070 trades for overload, while 53,806 ended `UNAVAILABLE`. The worst served member is always the busiest, `p004`.
A sequencer took the lead once in each run at `cff0310`, counted as [above](#at-the-peak), and in neither of the others. `3763c3f` is from before overload was [reported ahead of the work](reporting-overload-in-time.md) that it holds up.

## Faults and harder loads at the peak

One run each of `bench OPTIONS`. **These are older runs**, at `0e8ec17` unless marked, from before the present store and the quicker change of leader.

| `OPTIONS` | what happened |
| --- | --- |
| `--seconds 20 --hot 1` | No fundable trade aborted. The p99 was 58 ms, which is **over 50**, with 1.8% of the run held back by the host |
| `--seconds 20 --burst 4000:20000` | The last of the burst was final after 2.1 s, and every fundable trade committed |
| `--seconds 26 --fault 6000:pause:busiest:10000` | Trades that did not need the node all committed, with a p99 of 24 ms against 90 before. The others were turned away from 404 ms on, and 307 timed out. All was normal 3.1 s after it woke |
| `--seconds 40 --fault 3000:kill:busiest:25000` | Trades that did not need it all committed, with a p99 of 33 ms against 97 before. The others were turned away from 449 ms on, and 314 timed out. From its start, a current read took 272 ms and a new commit 551 ms. It replayed at 93 times its traffic, and all was normal after 3.3 s |
| `--seconds 75 --fault 3000:kill:busiest:60000`, at `6d2669c` | From its start, a current read took 439 ms and a new commit 499 ms. It replayed at 160 times its traffic |
| `--seconds 75 --replicas 2 --fault 3000:kill:p001/0:60000` | With one of the cash issuer's replicas down for a minute, every fundable trade committed: p99 36 ms, and 96 at most. From its start it was ready after 8.0 s, and gave a current read after 8.6 s. That is **only 8.5 times** its traffic |
| `--seconds 30 --fault 3000:kill:sequencer-leader:2000 --fault 12000:cut:mediator:3000 --fault 22000:pause:sequencer-leader:2000` | Every fundable trade committed, within 590 ms. The longest gaps between commits were 363, 9 and 466 ms |
| `--seconds 22 --fault 3000:pause:p001:10000`, at `6d2669c` | **A pause of a cash issuer that has no replica** stops nearly everything: 38% of the run's trades were turned away, and 1,330 timed out. All was normal 3.1 s after it woke |
| `--seconds 26 --replicas 2`, with `9000:pause:p001/0:4000` among its faults, at `dfb9d9c` less the four commits from `8df3c86` to `51c039d` | No trade aborted. The longest wait was 1.6 s |
| `--seconds 24 --fault 4000:cut:sequencer-leader:3000 --fault 12000:cut:mediator:3000`, at `6d2669c` | The longest gap between commits was 350 ms |

"Before" is the first seconds of a run, when caches are cold, so it flatters the comparison.

**Dust.** We gave `trace peak --seconds 12` one more holding, of 100,000 contracts, and one trade that [debits them all](dust-as-ranges.md) at the top of the
swing. Under `replay` at `3e9a313` that trade took 15 ms. The run's p99 was 41 ms, and its longest wait 74 ms.

These plots are of **earlier runs**, at `6d2669c` or shortly before it.

![The busiest participant is paused](../docs/plots/pause-busiest.svg)
![The leader is killed](../docs/plots/kill-leader.svg)
![The leader is paused](../docs/plots/pause-leader.svg)
![One of the cash issuer's replicas is killed](../docs/plots/kill-replica.svg)

## The three failures

| failure | what was done |
| --- | --- |
| [hot contracts](hot-contracts.md) | amounts are reserved, and a blocked trade waits its turn |
| [a paused node](a-paused-node.md) | its new trades are turned away after about 0.4 s, and come back behind new work |
| [fan-out](delivering-keys.md) | no public-key work to deliver a trade's keys, [nor to authenticate it](tags-for-signatures.md) |
