# Where the time goes in format 8

## The questions

One machine of 32 cores cannot carry 20,000 trades a second through a counterparty, and its nodes share one disk, which format 8's [sync before each answer](syncing-before-telling.md) makes worse than any real deployment.

1. At full size, over three sites, which phase has the time above the limit, and what is full first as the counterparty's rate rises to the target?
2. What does that sync cost where members do not share the sequencers' disk?
3. After the changes that this steers: which rate holds for ten minutes with 50 million contracts?

The smallest layout that answers them keeps apart each sequencer, and each twin of the counterparty and of the cash issuer.

## The method

[checks/machines](../checks/machines/README.md) ran on 20 virtual machines with 140 cores, as they came. Each of three sites, 20 ms apart, had two sequencers on six cores each, and three machines of participants on eight.
Two object servers and three drivers were 2 ms from all. Receive windows were raised. Traffic went through tunnels that used the machines' own cores, with an MTU of 60,000.
Every run had `--replicas 2 --twins 50` and a new seed. The first issued 50 million contracts, and each later one added 2 million to the same ledger.

[The limit](where-the-time-goes.md#the-limit) is unchanged: 55 ms for a sealed trade and 77 for an instructed one, and 23 µs a trade at the counterparty.

## Before any change

Each row is one run of 30 s of `2ad19f77`, in the profile `quick`. The checker found no violation. The machines' files were not audited for canaries, so these figures only steer.
Waits are in ms, as the typical one and the slowest 1%. Phases are of the trades that committed. The ledger's time seems to have trailed the driver's by about 55 ms, which belong to the first phase and show in the second.

| load | goodput | wait | until the verdict | to the first party | to the last | what the machines did | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the peak, 4,000/s | 3,912 | 98, 159 | −9, 49 | 100, 107 | 6, 18 | They waited for each other. The leader's was idle for 45% | They were spread over the run, and last at the machines with 50 members each |
| `CCP`, 8,000/s | 7,690 | 208, 1,342 | 77, 1,199 | 117, 150 | 10, 116 | They waited. The counterparty's two were idle for 74 and 59% | **One hiccup, and 12,000 refused calls.** Nearly all of the slowest fell due in two seconds |
| `CCP`, 14,000/s | 11,744 | 272, infinite | 113, 358 | 125, 187 | 18, 210 | **They waited, and refused 12%.** Those two were idle for 61 and 42%, and their deciders 59% busy at most | Refusals, in six seconds |
| `CCP`, 20,000/s | 11,158 | 434, infinite | 120, 1,630 | 123, 166 | 19, 234 | **They refused 40%,** with the deciders 49% busy at most | Refusals, and the retries of those refused |
| `CCP --offers`, 8,000/s | 7,798 | 219, 344 | 85, 185 | 108, 135 | 22, 76 | The deciders were 52 and 63% busy, and 91% at most | More work: all were last at the counterparty, at a top of the swing |

These are the machines at 14,000 a second, in percent of their time.

| machines | computing | in the kernel, mostly sending | stolen | idle | disk busy | threads waiting for a processor |
| --- | --- | --- | --- | --- | --- | --- |
| the counterparty's twins | 30, 41 | 8, 11 | 2, 5 | 61, 42 | 5 | 0.6, 1.8 |
| the leader, with a mediator | 19 | 20 | 4 | 55 | 11 | 0.9 |
| the other sequencers | 7 to 11 | 17 to 26 | 0 to 33 | 31 to 71 | 7 to 29 | 0.3 to 2.2 |
| three with 50 members each | 27 to 35 | 22 to 27 | 2 to 12 | 35 to 41 | 48 to 53 | 10 to 13 |

The two twins together took 457 µs for each trade offered, and 965 with offers.

**We had expected the counterparty to be full, and it was not.** In the run at 14,000, the first top of the swing was refused by half for six seconds. The second top, of the same 20,900 a second, passed with no refusal and a p99 of 600 ms.
So over three sites admission gives out before any processor does. That comes first, and then the counterparty's cost, since the target's top is 30,000 a second.
The sync before each answer does not show at the peak here: format 7 had 91 and 176 ms on [other machines](separate-machines-under-format-7.md).

## After the changes

These are of `dfbf3ebf`, in the same profile and layout, on other machines. They were quieter: at 14,000 a second no sequencer's lost over 1% to its host, where one had lost 33% before. The checker found no violation in any run below.

| load, for 30 s | goodput | wait | until the verdict | to the first party | to the last | what the machines did | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the peak, 4,000/s | 3,926 | 84, 183 | −1, 84 | 77, 84 | 7, 34 | They waited. The leader's was idle for 58% | They were last at the machines with 50 members each |
| `CCP`, 8,000/s | 7,830 | 117, 206 | 33, 100 | 77, 91 | 6, 30 | They waited. The counterparty's two were idle for 73% | The same |
| `CCP`, 14,000/s | 13,733 | 131, **172** | 43, 76 | 81, 92 | 5, 19 | They waited. Those two were idle for 70 and 54% | More work, at the swing's first top. Deliveries' p99 was 325 |
| **`CCP`, 20,000/s** | **19,511** | 172, 427 | 75, 248 | 84, 99 | 11, 135 | Those two were idle for 49 and 36%, with deciders 81% busy at most. The leader's was idle for 50%, and sent 112 MB/s | **A slower machine:** 92% were last at one with 50 members, which lost 45% to its host. Deliveries' p99 was 966 |
| `CCP --offers`, 8,000/s | 7,861 | 125, 157 | 45, 71 | 74, 83 | 5, 16 | The deciders were 38 and 34% busy, and 57% at most | More work, at the tops |

The ledger's time again trailed, by about 35 ms. The twins together took 376 µs for each trade at 14,000 a second, 405 at 20,000, and 676 with offers.

### Ten minutes: missed

A new ledger with 50 million contracts and eight object servers took 14,000 a second for ten minutes, on the same machines. Goodput was 13,226, the median 195 ms, and only 97.5% were within 1 s, so the p99 was infinite.
The leader's machine now lost 22% to its host. For two minutes every second had a finite p99. In seven of the eight spans of 20 s in which one had not, that machine lost 30 to 38%. The counterparty's two were idle for 60%.
Its store took 7.1 GB, or 850 bytes a trade. An object server filled up just as the run ended. The audit of canaries found no leak on five sequencers' machines, and was stopped on the others, as it was not run after the shorter runs.

### The same machines, alternately

**We first took the two tables for the gain of the new levels, and that is not shown.** Both builds then ran in turn on those machines, at 14,000 a second for 20 s. By then several lost a quarter to a half of their time.

| build | goodput | wait | the leader's machine lost | the twins, µs a trade |
| --- | --- | --- | --- | --- |
| `2ad19f77` | 13,675 | 203, 462 | 0% | 421 |
| `dfbf3ebf` | 10,486 | 521, 1,450 | 30% | 450 |
| `2ad19f77` | 13,426 | 272, 845 | 29% | 444 |
| `dfbf3ebf` | 13,537 | 237, 956 | 13% | 417 |
| `2ad19f77` | 13,747 | 208, 391 | 2% | 414 |

The older build twice drew a quiet leader, and the newer never did. Where both had a starved one, the newer was no better, and it may be worse, since it delays where the older refused.
The newer one's third run never began, since our script deleted the folder for the nodes' logs as they started.

## On one machine, against format 7

`be824c88` and `1ef33cd4` ran alternately on 32 idle cores, with `bench --sequencers 4 --contracts 2000000` in the profile `quick`. The host held the processors back in format 7's first run and format 8's second.
Neither this nor any run above has the later change that [moved the board](bugs/13500-a-copy-put-back-silenced-the-neighbours.md), which leaves each sync as it was.

| load | format | median, ms | p99, ms | CPU a trade, ms | the counterparty's, µs |
| --- | --- | --- | --- | --- | --- |
| `--seconds 15` | 7 | 17.8, 18.5, 18.5 | 36, 39, 39 | 3.34, 3.30, 3.43 | |
| | 8 | 17.3, 24.7, 18.1 | 35, 63, 38 | 3.58, 3.69, 3.68 | |
| `CCP --rate 12000 --seconds 15` | 7 | 132, 71, 65 | 434, 120, 117 | 1.51, 1.52, 1.48 | 326, 309, 299 |
| | 8 | 75, 131, 80 | 141, 290, 143 | 1.57, 1.60, 1.57 | 273, 289, 275 |
| `CCP --offers --rate 6000 --seconds 10` | 7 | 71, 59, 51 | 223, 124, 91 | 3.05, 3.01, 2.92 | 610, 599, 573 |
| | 8 | 61, 68, 53 | 92, 137, 88 | 2.94, 2.96, 2.79 | 448, 449, 414 |

For overload, `ca6d18f8` ran with 12 participants, and both of the counterparty's twins on one core. Four clusters ran side by side, and may have disturbed each other. Neither format held the lowest rate, so capacity is below it.

| offered a second | format 7's goodput | format 8's |
| --- | --- | --- |
| 3,100 | 1,356, 710, 1,406 | 2,116, 1,479, 1,385 |
| 6,200 | 22, 642, 414 | 2,244, 1,121, 312 |
| 12,400 | 0, 794, 498 | 1,371, 1,236, 1,017 |
| 4,030, with a core for each twin and one stopped for half of every 20 ms | 3,949 each time | 3,949, 3,724, 3,873 |

The burst was not compared with format 7, since we gave its six runs too little time. Nor were the interfaces timed again.

## What stands in the way

| aim | today | the reason, as measured |
| --- | --- | --- |
| 20,000/s at 250 ms for ten minutes | 427 ms for 30 s, once. No run of ten minutes has held | A trade waits for the slowest machine that it needs, and the lead stays on one that loses a third of its time |
| the counterparty at 120 µs; 240 with offers | 275; 440 | The profiles of [its calls](what-a-call-still-costs.md) and [its stages](two-ways-for-a-batch.md) are flat, and [an attempt](what-the-scheduler-costs.md) alone takes 18. [A guided build](a-guided-build.md) saves a seventh |
| 90% and 80% beyond capacity | missed | [A refusal costs 15 µs a call](a-level-that-holds-still.md#what-stands-in-the-way), and the sides still decide apart |
| 90% with one slow twin | met in a light load, and under half in a ramp | Not found |
| a burst of 200,000 in 8 s | 23 to 27 s | [It fills the processors](a-burst-is-bound-by-processors.md), at 2 ms a trade |
