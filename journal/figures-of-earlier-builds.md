# The figures of earlier builds

These stood in [the manual](../docs/performance.md) until a later build had its own. "The present build" is `22a5a70c`. The terms and the default load are the manual's.

## An early build of format 7

These are of `a7b686e2`, which also had a [shortcut for young trades](young-trades.md) that the present build lacks. It saved about 5% of the counterparty's CPU.
On one virtual machine of 32 cores, each row has the range of three runs of `bench --sequencers 4 --contracts 2000000`, timed alternately with format 6. `CCP` stands for `--counterparty --counterparty-cash --settle-within-ms 3000`.

| options | format 6 | format 7 |
| --- | --- | --- |
| `--seconds 12` | p99 of 31 to 42 ms, 3.1 to 3.2 ms of CPU | 35 to 36 ms, 3.3 ms, and 2,720 bytes of log a trade |
| `CCP --rate 12000 --seconds 20` | goodput of 5,900 to 6,700/s, and 20 to 28% refused | 11,700 to 11,800/s, none refused, and a p99 of 185 to 446 ms |

Over three sites, on 20 machines with 152 cores, each row is one run of `CCP --replicas 2` for 40 s. **None met the p99 of 250 ms.** [The journal](where-the-time-goes.md) has each phase and each machine.

| offered | goodput | p50 and p99, ms | what held it up |
| --- | --- | --- | --- |
| 8,000/s | 7,728 | 155, 946 | a stall of the leader's link in the first seconds |
| 12,000/s | 11,731 | 255, 759 | the counterparty's slower twin |
| 20,000/s | 11,264 | 743, infinite | overload control, which refused 38% while no thread was full |

## Format 5, on one machine

All nodes and the driver shared one virtual machine of 32 cores, which ran nothing else. Each row gives the range of three runs. Its host held the processors back in the first two runs of each build, which are the worse ends of the waits and the goodput.

```sh
harbourline bench --seconds 20 --contracts 2000000 OPTIONS
```

| load | `OPTIONS` | format 4 | format 5 | target |
| --- | --- | --- | --- | --- |
| the peak | none | p99 of 28 to 82 ms, 2.6 to 3.0 ms of CPU, 4,150 bytes sequenced and 24.1 KB written | 23 to 62 ms, 3.0 ms, 2,690 bytes and 18.1 to 18.4 KB | a third of format 4's p99, half of its CPU, 2,800 bytes and 18 KB |
| every trade instructed, with a deadline | `--blind 1 --settle-within-ms 3000` | p99 of 76 to 97 ms, 3.4 ms of CPU and 7,810 bytes | 40 to 83 ms, 3.7 to 3.8 ms and 4,320 bytes | a third, half, and 4,700 bytes |
| three times the peak | `--rate 12000` | p99 of 121 to 8,440 ms, 1.4 to 1.5 ms of CPU | 108 to 225 ms, 1.4 to 1.5 ms. One run at 16,000/s had 313 ms | a capacity of 25,000/s |
| one counterparty, once for ten minutes | `--counterparty --counterparty-cash --settle-within-ms 3000 --rate 10000` | not run | It did not hold. The median was 70 ms, but 1.2% were refused as overloaded | a capacity of 10,000/s |
| overload | `--rate 32000` | goodput of 660 to 2,700/s | 11,400 to 18,600/s. One run of 12 s at 64,000/s had 1,400 | 90% of capacity when offered twice that, and 80% at four times |

**Of these, only the targets for sequenced bytes are shown to be met.** CPU a trade falls as the rate rises, because nodes work in larger batches.
[The journal](format-5-against-format-4.md#at-the-end) has each run.

For comparison, [the first version](first-version.md) had a goodput of 220 to 400/s at the peak, in the same alternation. On one smaller trace, a central PostgreSQL with two standbys,
one batching writer and no privacy takes 0.33 ms of CPU a trade, where Harbourline takes 1.77.

## The loads of a national market

**Only the target for a site's loss is met, with six sequencers.** They need not hold in one run. The target's p99 leaves out bursts and their drain. The counterparty's own deliveries wait for its receipts,
so they are reported apart, against 500 ms.

These observations of the [workloads](../docs/develop/workloads.md) are single runs of several builds of format 5. Each link has the commit and the method.

| load | options | observed | target |
| --- | --- | --- | --- |
| instructed trades through one counterparty, on separate machines | `--counterparty` | Over three sites, [4,000/s held for ten minutes](three-sites-on-machines.md#the-last-runs), with a p99 of 181 ms, and 301 ms for its deliveries. At 6,000/s, 0.07% were refused as overloaded, and at 8,000/s, 2 to 25% | 20,000/s for ten minutes |
| bursts on top | `--burst` | `--burst 2000:40000/s:10000` took 25 s, and 12% was refused. 200,000 instructed in one second [took 30 s](a-stall-is-no-overload.md), and as many that fell due together 26 s | 40,000/s for 10 s, and 200,000 in one second, each final within 20 s |
| a site is lost while members are down, and a survivor then stalls or restarts | `--sites`, `--down`, `--fault` | With six sequencers on separate machines at the peak, [commits stopped](three-sites-on-machines.md#the-loss-of-a-site) for 0.45 s at the loss, 3.7 s at a survivor's restart and 6.4 s at its wipe, nearly all of it until that survivor was ready. Three or five halt until the site is back | Ordering goes on within 2 s of the loss, and of that survivor's catching up, with no operator |
| scarce cash | `--wave`, `--netting` | [97.5% of the best value settled](where-a-wave-strands-value.md) of 200,000 waiting, against 85% gross. Of a million, beside only 1,000 other trades a second, 96.7% did. The others' p99 was under 200 ms. A later million reached 97.9%, but **that run failed its check**, for a cause that is not known | 97% within 60 s, with a million waiting |
| width | `--parties`, `--instruments` | [The whole width](the-full-width.md) had a p99 of 60 ms at 3,000/s for 20 s, and 1.17 times the CPU of a narrow market. At 10,000/s, 500 participants overwhelm one machine. The driver rests between listings of over 5,000 balances | 500 participants, 100,000 parties, a million instruments and 100 million contracts |

## Earlier builds, on one machine

These have not been measured again. Each ran on a virtual machine of 32 cores, once unless it gives a range, which is of three runs. No guarantee broke.
[The journal](runs-on-one-machine.md) has each run's commit, the plots, and more faults.

| subject | `harbourline bench` with | measured |
| --- | --- | --- |
| capacity | `--seconds 600 --rate 9000` | p99 of 148 ms, and all within 1 s. **This is the highest rate that has held for ten minutes.** Runs at 10,000, 10,500 and 12,000/s missed |
| memory | `--seconds 30` | 41 to 42 MiB for the median participant, and 182 to 197 for the largest |
| 1,000 participants | `--seconds 20 --participants 1000` | p99 of 180 ms, and 1.40 times the CPU a trade of 150 |
| the busiest participant is paused | `--seconds 26 --fault 6000:pause:busiest:10000` | Trades that did not need it all committed, with a p99 of 24 ms. Of the others 307 timed out, and all was normal 3.1 s after it woke |
| the leader is killed, and then all sequencers | `--seconds 40 --fault 10000:kill:sequencer-leader:3000 --fault 25000:kill:sequencers:1000` | After the second fault they were ready in 1.5 to 1.6 s, and all was normal in 2.4 to 5.0 s |

An idle consortium of 150 participants, with no contracts or clients, kept 0.37 cores busy at most, by its processes' times in `/proc`.

`scripts/waiting BINARY DIR` adds a chain of ten deliveries and a backlog of a million to 1,000 trades a second. The chain settled 130 ms after its funds.
The backlog cost no measurable CPU while it waited, and settled in 46.7 s, while other trades kept a p99 of 175 ms.

## Earlier builds, on separate machines

These ran on virtual machines of 2 to 8 cores, whose traffic went through tunnels that used their own cores. Each figure is from one run, with two replicas of the main cash issuer.
All but the last two rows are from before participants had their present store. [measuring.md](../docs/develop/measuring.md#across-machines) has the procedure, and
[the journal](runs-on-separate-machines.md) has the layouts and every run.

```sh
harbourline bench --replicas 2 --rate RATE --seconds SECONDS --cluster FILE
```

| subject | `RATE`, `SECONDS` | machines, cores | measured |
| --- | --- | --- | --- |
| the peak, in zones 2 ms apart | 4,000, 1,800 | 13, 86 | p99 of 35.1 ms, and 99.89% within 1 s, which **just misses** 99.9%. Memory rose by 8%. On machines whose network stalled more often, the p99 was 106 ms |
| sites 20 ms apart | 4,000, 240 | 21, 84 | p99 of 135 ms |
| the leader's site is lost for 15 s | 4,000, 70 | 21, 84 | Commits stopped for 423 ms, and 14,933 trades that needed the site were refused or timed out |
| capacity | 12,000, 600 | 13, 92 | p99 of 120 ms, and 99.98% within 1 s, with relays through followers, which have since been removed |
| a minute at the target's rate, with the ordinary mix | 20,000, 60 | 19, 140 | p99 of 142 ms |
| power lost everywhere, and three disks wiped | 4,000, 330 | 15, 90 | 443 of 1,292,845 fundable trades timed out. The wiped nodes were ready in 0.9 to 3.0 s |
| a day's 72 million trades, with faults | 19,000, 3,900 | 32, 168 | **Only 61.2 million settled**, and CPU a trade rose by 31%. A wiped node took up to 32 s. Pruning fell behind, and the full archive halted the ledger for six minutes. Pruning is faster now, but the run has not been repeated |

The last run's record was not judged. No guarantee broke in the others. The canary audit passed after all but that run, the one at 20,000/s and the one with sites and no fault.

## What limits the figures

- **The machine must be quiet.** Where its host held the processors back for 6 to 19% of the time, an earlier build's p99 at the peak was 283 ms. Machines also differ: on another of 32 cores,
  a late build of format 4 had 47.7 to 63.3 ms. So compare two builds only by timing them alternately on one machine, at least three times each.
- **A sudden overload takes 2 to 3 s to bring under control,** by a model of the levels. The busiest member gets 75 to 86% of the share that a small one gets. The driver shares the machine, and its own lateness is part of every wait.
- **Across sites, overload control gives out first.** A counterparty's deciding thread is full next, near 23,000 trades a second. The log alone [carries 30,000](fronts.md).
- **Rounds of the log set the floor.** Three rounds, each of two round trips and a sync, would take about 1.5 ms on one machine. Between zones 2 ms apart they come to 15.5 ms, with the client's own trip.
  An instructed trade has a fourth round. [Early verdicts](../docs/concepts/protocol.md#early-verdicts) have since saved one sync, each write has gained a second, and the floor has not been measured again.
- **More machines do not raise the ceiling.** Most trades pass through the main cash issuer's one core thread, which gave out first on separate machines. The leader's network link was close behind.
- **Waking up costs most of the CPU at the peak.** An ordinary participant wakes for nearly every message, and to merge those would make trades wait.
- **Safety costs time after a fault.** A new leader waits out the old one's lease, which takes 130 ms. After most sequencers have restarted, nothing is ordered
  until the object store, every participant's node or governance has vouched for the log. [recovery.md](../docs/operate/recovery.md) and [limits.md](../docs/limits.md) have the other waits.
- **A revocation or a cancellation waits for one more sync and an upload** to the object store, so that it outlasts the sequencers' disks.
