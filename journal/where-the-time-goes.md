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
