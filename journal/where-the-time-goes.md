# Where the time goes

## The questions

One machine of 32 cores cannot run the target: a trade costs about 2 ms of CPU there, so 20,000 a second would need 40 cores, and loopback hides the cost of a packet.

1. At full size, over three sites, how far is a trade's wait from the least that the protocol allows, and in which phase is the rest?
2. As the counterparty's rate rises to the target, do machines compute, send, write or wait, and which is full first?

The smallest layout that answers them keeps apart each sequencer, and each twin of the counterparty and of the cash issuer.

## The method

[checks/machines](../checks/machines/README.md) ran a release build of `bbe22ff3` on 20 virtual machines with 152 cores. Each of three sites, 20 ms apart, had two sequencers, a mediator and three machines of participants.
Two object servers and three drivers were 2 ms from all. There were 150 participants, twins for the counterparty and the cash issuer, and 50 million contracts, to which each later run added 2 million.
Each row is one run of 40 s with a new seed, on the same ledger. Every guarantee held in each, and the canaries of the run at 8,000 a second were on none of the 17 machines that should not have had them.

The machines' traffic went through tunnels that used their own cores, with an MTU of 60,000. Some machines lost up to 46% of their time to their hosts.

## The limit

**A wait.** An instructed trade needs three commits in turn: the notices, the request and the verdict. Take 10 ms for a crossing between sites, and 1.5 ms for a sync, as measured.

A far site's two replicas and the leader's two are a majority, so that site knows of a commit after one crossing, and the leader's own after two. The whole trade then needs 7 crossings, which is **77 ms** with the syncs and the client's trip.
A sealed trade has no notices, so it needs 5, or 55 ms. A delivery waits for its receipt's commit, and then needs a request and a verdict of its own.

**A rate.** The studies put the counterparty's unavoidable work at 23 µs a trade, of which 1 is serial, so one machine of eight cores could do over 300,000 a second.
The leader must send two copies of 2,750 bytes a trade, which is 110 MB/s at the target, and it was seen to send 115. So the hardware allows the target, and the leader's link is the first true limit.

## The table

Waits are of fundable trades, in ms, as the typical one and the slowest 1%. A phase ends at the verdict's timestamp, at the first party's sight of it, or at the last party's.

| load | goodput | wait | the limit | until the verdict | to the first party | to the last | what the machines did | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| the peak, 4,000/s | 3,912 | 98, 178 | 55, or 77 if instructed | 46, 115 | 37, 50 | 11, 32 | **They waited for each other.** Each was idle for 44 to 99% of its time | Two thirds fell due in one second, and most of the slowest were last at one machine |
| counterparty, 4,000/s | 3,924 | 127, 183 | 77 | 79, 124 | 37, 51 | 11, 31 | The same. The counterparty's decider was 13% busy | Most were due in the first second or at a top of the swing, and were last at the counterparty |
| counterparty, 8,000/s | 7,852 | 161, 253 | 77 | 104, 172 | 42, 59 | 11, 44 | The decider was 41% busy, and 85% at the top of the swing | More work: those due at the tops queued at the counterparty |
| **counterparty, 20,000/s** | **9,558** | 857, infinite | 77 | 253, 1,183 | 43, 67 | 86, 357 | **One thread computed, and all else waited for it.** Both twins' deciders were 78% busy, and 90% at most. 44% of the trades were turned away | More work: 323 of the slowest 324 that committed were last at the counterparty |

The last row's phases are of the trades that committed. Deliveries had 200 and 300 ms at 4,000/s, and 243 and 418 at 8,000/s, where one fundable trade expired.

These are the machines in the last row. Computing is the time in user code, sending is most of that in the kernel, and waiting is the idle time.

| machine | runs | user, % | kernel, % | stolen, % | idle, % | threads waiting for a processor | disk busy, % | MB/s out | thousand segments/s | busiest threads, mean (and most) % of a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a-part1 | ccp | 47 | 9 | 6 | 37 | 2.0 | 4 | 25 | 31 | ccp `decider` 77 (91), ccp `harbourline` 26 (56), ccp `helper` 25 (33) |
| a-part2 | p001 | 10 | 4 | 0 | 87 | 0.3 | 2 | 7 | 10 | p001 `harbourline` 25 (55), the tunnel 10 (16), p001 `decider` 9 (28) |
| a-part3 | other participants | 16 | 13 | 1 | 66 | 2.4 | 14 | 8 | 44 | the tunnel 46 (53), p004 `harbourline` 27 (36), p018 `harbourline` 7 (8) |
| a-seq1 | sequencer (leader) | 14 | 22 | 4 | 54 | 4.0 | 15 | 115 | 179 | the tunnel 71 (81), sequencer-0 `harbourline` 45 (58), mediator-0 `harbourline` 27 (37) |
| a-seq2 | sequencer | 4 | 9 | 3 | 82 | 0.8 | 13 | 8 | 32 | the tunnel 29 (35), sequencer-3 `harbourline` 27 (36), sequencer-3 `log` 12 (16) |
| b-part1 | ccp | 54 | 10 | 2 | 34 | 3.0 | 4 | 24 | 34 | ccp-1 `decider` 79 (90), ccp-1 `harbourline` 29 (49), ccp-1 `helper` 24 (32) |
| b-part2 | p001 | 6 | 2 | 0 | 92 | 0.5 | 1 | 5 | 8 | p001-1 `harbourline` 35 (51), the tunnel 6 (13), p001-1 `backups` 3 (16) |
| b-part3 | other participants | 21 | 16 | 3 | 58 | 2.5 | 18 | 8 | 47 | the tunnel 53 (60), p005 `harbourline` 18 (23), p009 `harbourline` 11 (14) |
| b-seq1 | sequencer | 11 | 17 | 6 | 65 | 1.6 | 16 | 94 | 105 | the tunnel 50 (58), sequencer-1 `harbourline` 34 (43), mediator-1 `harbourline` 22 (30) |
| b-seq2 | sequencer | 4 | 10 | 3 | 81 | 0.8 | 13 | 15 | 37 | the tunnel 33 (38), sequencer-4 `harbourline` 28 (41), sequencer-4 `log` 13 (18) |
| c-part1 | other participants | 19 | 20 | 33 | 27 | 8.6 | 47 | 7 | 39 | the tunnel 42 (48), p114 `harbourline` 13 (18), p011 `harbourline` 11 (13) |
| c-part2 | other participants | 23 | 17 | 5 | 53 | 3.2 | 19 | 9 | 48 | the tunnel 54 (60), p006 `harbourline` 16 (19), p008 `harbourline` 13 (16) |
| c-part3 | other participants | 18 | 14 | 0 | 67 | 1.2 | 14 | 8 | 47 | the tunnel 49 (59), p007 `harbourline` 11 (14), p016 `harbourline` 7 (9) |
| c-seq1 | sequencer | 7 | 11 | 0 | 79 | 1.3 | 11 | 61 | 86 | the tunnel 40 (47), sequencer-2 `harbourline` 27 (38), mediator-2 `harbourline` 17 (23) |
| c-seq2 | sequencer | 4 | 11 | 7 | 76 | 0.8 | 12 | 6 | 38 | the tunnel 30 (33), sequencer-5 `harbourline` 24 (35), sequencer-5 `log` 11 (15) |
| driver1 | driver | 12 | 7 | 1 | 80 | 0.5 | 0 | 6 | 20 | driver `tokio-rt-worker` 19 (23), driver `tokio-rt-worker` 15 (34), driver `tokio-rt-worker` 15 (35) |
| driver2 | driver | 8 | 15 | 2 | 71 | 1.6 | 0 | 5 | 54 | the tunnel 38 (46), driver `tokio-rt-worker` 20 (24), driver `tokio-rt-worker` 14 (21) |
| driver3 | driver | 8 | 14 | 10 | 64 | 1.1 | 0 | 2 | 40 | the tunnel 34 (41), driver `tokio-rt-worker` 19 (24), driver `tokio-rt-worker` 12 (18) |
| store1 | objects | 6 | 18 | 1 | 77 | 0.8 | 7 | 16 | 27 | the tunnel 16 (22), objects-0 `tokio-rt-worker` 8 (12), objects-0 `tokio-rt-worker` 7 (11) |
| store2 | objects | 4 | 14 | 3 | 80 | 0.5 | 6 | 36 | 39 | the tunnel 14 (24), objects-1 `tokio-rt-worker` 5 (9), objects-1 `tokio-rt-worker` 4 (7) |

CPU, µs for each trade offered: other participants 487, ccp 410, sequencer 198, driver 196, p001 62, mediator 46, objects 44.

## What follows from it

1. **Give the counterparty's decider less to do.** It takes 71 µs for each commit, so it is full near 14,000 a second, and the target's swing reaches 30,000. Its whole node takes 400 µs, or 12 cores at that rate.
2. **Find the 50 ms that are not distance.** At light load the median is 127 ms against a limit of 77. The log alone, under `wheel`, takes 87, so about 40 are spent in nodes, clients and tunnels.
3. **Send fewer segments at the leader.** It handles 113,000 a second at 4,000 trades and 179,000 at the most, so they follow members and wake-ups, and not trades. Its tunnel is 71% busy, and is the next to fill.
4. **Refuse less.** At 20,000 the decider committed 11,000 a second and still idled for a fifth of the time.

We had expected the leader to give out first, as it did for format 5. It did not.

**We first read the 127 ms as 12 crossings,** which is what a trade would take if every site heard of each commit from the leader, and which fitted to the millisecond. It was chance: `consensus/shortcut.rs` had long spared the five.
Raising the round trip on one machine from 40 to 140 ms raised the median from 280 to 604 ms, which is 6.5 crossings. A slope tests such a count, and one point cannot.
The ledger's time also trails the wall's by about a crossing, so about 10 ms of the phase "to the first party" belong to the one before it.

## A site is cut off

At 6,000 a second, the leader's site was cut off for 25 s, with a twin of the counterparty, one of the cash issuer, and 27 participants that have none. Commits stopped for 484 ms.
The median of each second was back at 142 ms a second later. 31,253 of 117,743 fundable trades in the 40 s from the cut never committed, and we did not separate those that needed the site.

**The return cost more than the loss.** For the three seconds after the site came back, the medians were 1.7 s, infinite and 384 ms, and 14 s later one was 882 ms.

## After fronts, the bookkeeper and the table of calls

The question was what is full once the decider and the leader have less to do. The layout was the same, on other machines, with a new ledger.
The build was `a7b686e2` without link-time optimisation. It had [young trades](young-trades.md), which were then taken out. Each row is one run of 40 s, which added 2 million contracts, so these lack the 50 million.
Every guarantee held in each. The canaries of the first were audited on 16 machines, with no leak, and the audit of the 17th did not finish in the 70 s that we gave it.

| counterparty | goodput | wait | the limit | until the verdict | to the first party | to the last | what the machines did | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8,000/s | 7,728 | 155, 946 | 77 | 100, 708 | 39, 70 | 15, 116 | They waited. Each was idle for 55% or more, and the deciders were 27 and 31% busy | A fault: the leader's link was 472 ms late in the second second, when 97% of the slowest were due |
| 12,000/s | 11,731 | 255, 759 | 77 | 153, 322 | 43, 68 | 29, 523 | The slower twin's decider was 52% busy, and 84% at the tops. No fundable trade was refused | A slower machine: 70% were last at the counterparty, one of whose twins lost 15% to its host |
| **20,000/s** | **11,264** | 743, infinite | 77 | 261, 1,203 | 49, 176 | 41, 449 | **They waited, and refused 38%.** The deciders were 50 and 56% busy, and no thread was full | Waiting for others: all were last at the counterparty, and 80% were due in one second |

**The run at 8,000 is worse than before, by its p99.** In its last 20 s each second's p99 was 122 to 219 ms, at up to 12,100 a second. One run cannot say whether the machines or fronts made its first seconds slow.

These are the machines at 20,000 a second.

| machine | runs | user, % | kernel, % | stolen, % | idle, % | threads waiting for a processor | disk busy, % | MB/s out | thousand segments/s | busiest threads, mean (and most) % of a core |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a-part1 | ccp | 37 | 10 | 12 | 40 | 1.9 | 5 | 33 | 38 | ccp `decider` 50 (74), ccp `bookkeeper` 20 (33), ccp `harbourline` 19 (35) |
| a-part2 | p001 | 9 | 6 | 21 | 64 | 0.2 | 4 | 7 | 9 | p001 `decider` 16 (27), p001 `bookkeeper` 14 (25), the tunnel 10 (16) |
| a-part3 | other participants | 17 | 11 | 2 | 67 | 1.2 | 14 | 9 | 40 | the tunnel 34 (41), p004 `harbourline` 28 (40), p018 `harbourline` 7 (10) |
| a-seq1 | sequencer | 9 | 14 | 8 | 65 | 0.4 | 12 | 76 | 106 | the tunnel 45 (54), sequencer-0 `harbourline` 34 (40), mediator-0 `harbourline` 24 (38) |
| a-seq2 | sequencer (leader) | 9 | 18 | 27 | 44 | 0.9 | 20 | 90 | 106 | the tunnel 44 (57), sequencer-3 `harbourline` 43 (56), sequencer-3 `intake` 18 (24) |
| b-part1 | ccp | 38 | 9 | 7 | 46 | 1.6 | 4 | 18 | 22 | ccp-1 `decider` 56 (84), ccp-1 `bookkeeper` 25 (42), the tunnel 18 (26) |
| b-part2 | p001 | 8 | 3 | 2 | 87 | 0.0 | 2 | 7 | 9 | p001-1 `harbourline` 18 (50), p001-1 `bookkeeper` 8 (19), the tunnel 7 (13) |
| b-part3 | other participants | 20 | 14 | 8 | 57 | 1.8 | 19 | 8 | 45 | the tunnel 40 (50), p005 `harbourline` 18 (24), p009 `harbourline` 10 (14) |
| b-seq1 | sequencer | 7 | 13 | 6 | 74 | 0.2 | 12 | 49 | 73 | the tunnel 40 (54), sequencer-1 `harbourline` 29 (40), mediator-1 `harbourline` 11 (17) |
| b-seq2 | sequencer | 4 | 10 | 2 | 82 | 0.1 | 10 | 9 | 37 | the tunnel 37 (46), sequencer-4 `harbourline` 26 (36), `kworker` 9 (14) |
| c-part1 | other participants | 18 | 14 | 15 | 51 | 2.4 | 22 | 7 | 42 | the tunnel 36 (43), p114 `harbourline` 12 (15), p011 `harbourline` 10 (13) |
| c-part2 | other participants | 17 | 12 | 3 | 66 | 1.2 | 14 | 9 | 48 | the tunnel 36 (42), p006 `harbourline` 13 (18), p008 `harbourline` 10 (13) |
| c-part3 | other participants | 20 | 15 | 21 | 43 | 5.5 | 28 | 8 | 42 | the tunnel 35 (44), p007 `harbourline` 12 (18), p017 `harbourline` 9 (13) |
| c-seq1 | sequencer | 11 | 17 | 1 | 73 | 0.2 | 10 | 50 | 99 | the tunnel 50 (61), sequencer-2 `harbourline` 28 (41), mediator-2 `harbourline` 12 (36) |
| c-seq2 | sequencer | 10 | 17 | 8 | 67 | 0.3 | 12 | 43 | 85 | the tunnel 47 (60), sequencer-5 `harbourline` 29 (36), sequencer-5 `intake` 13 (17) |
| driver1 | driver | 7 | 4 | 0 | 87 | 0.1 | 0 | 6 | 14 | driver `tokio-rt-worker` 10 (27), driver `tokio-rt-worker` 10 (26), driver `tokio-rt-worker` 10 (26) |
| driver2 | driver | 5 | 8 | 2 | 81 | 0.1 | 0 | 2 | 35 | the tunnel 25 (33), driver `tokio-rt-worker` 9 (15), driver `tokio-rt-worker` 8 (14) |
| driver3 | driver | 7 | 11 | 7 | 69 | 0.3 | 0 | 4 | 46 | the tunnel 31 (41), driver `tokio-rt-worker` 13 (22), driver `tokio-rt-worker` 13 (20) |
| store1 | objects | 6 | 18 | 14 | 62 | 0.5 | 12 | 16 | 24 | the tunnel 17 (22), objects-0 `tokio-rt-worker` 8 (12), objects-0 `tokio-rt-worker` 8 (12) |
| store2 | objects | 4 | 12 | 1 | 85 | 0.2 | 6 | 40 | 42 | the tunnel 12 (24), objects-1 `tokio-rt-worker` 4 (8), objects-1 `tokio-rt-worker` 4 (8) |

CPU, µs for each trade offered: other participants 481, ccp 326, sequencer 198, driver 130, p001 75, objects 43, mediator 28.

## What stood in the way then

[Later runs](ten-minutes-and-a-lost-site.md) have their own tables.

1. **Overload control.** Offered 20,000 a second, the ledger commits 12,400, although it committed all of 18,000 at the tops of the run before. The deciders idle for nearly half of the time. [Its replacement](one-window-one-queue-one-cut.md) is still a trial.
2. **The decider,** at 40 to 45 µs a commit where it had 71. That is full near 23,000 a second, and the swing reaches 30,000.
3. **The slower twin.** A trade is readable only once the twin that a client follows has it, and that phase had the longest tail at 12,000 a second.
4. **The lead moves to no purpose.** It moved at least twice in five minutes, for links that were late while machines lost time to their hosts.

The leader's machine is no longer next. It handles 106,000 segments a second where it had 179,000, and its tunnel is 44% busy where it was 71%.

## On one machine

Three alternate runs on 32 cores, without link-time optimisation, with four sequencers, 150 participants and 2 million contracts. Every guarantee held in each.

| load | `1d234e7d` | `a7b686e2` |
| --- | --- | --- |
| the peak, 12 s: p99, ms | 42, 35, 31 | 35, 36, 36 |
| its CPU a trade, ms | 3.18, 3.14, 3.14 | 3.28, 3.26, 3.29 |
| counterparty, 12,000/s for 20 s: goodput | 6,696, 5,857, 5,931 | 11,704, 11,788, 11,747 |
| its p99, ms | infinite in each, with 20 to 28% refused | 185, 419, 446, with none refused |
| its deliveries' p99, ms | infinite | 293, 720, 782 |

The peak costs 4% more CPU than in format 6, and we have not found why.
