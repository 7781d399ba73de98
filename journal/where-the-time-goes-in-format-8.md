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
