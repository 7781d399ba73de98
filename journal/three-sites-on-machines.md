# Three sites, on separate machines

## The questions

One machine of 32 cores cannot answer these. There the nodes, the driver and the relays that delay traffic compete for the same processors, and no fault drops unsynced writes.

1. With six sequencers in three sites 20 ms apart, what is the p99 of instructed trades through one counterparty, and which thread fills first as the rate rises?
2. When the leader's site and the object store are cut off and lose power, and a survivor then loses power and later its disk, is any commit lost, and how long do commits stop?

The smallest layout that answers them has a machine for each sequencer, one for the counterparty, one for each of the cash issuer's twins, four for the other participants,
two for object servers and two for drivers. That is 17 machines with 128 cores.

## The method

The machines were virtual, and their traffic went through tunnels that took up to three quarters of one of their own cores. Their processors differ by up to a factor of two, and some lost
a quarter of their time to their hosts. Drivers and object servers were 2 ms from every site. Each figure is from one run on a new ledger, with a new seed, 2 million contracts,
`--replicas 2 --drivers 2`, and a build without link-time optimisation. Runs with a counterparty had `--counterparty --counterparty-cash --settle-within-ms 3000`.

## The first runs, at `e3e5b222`

These had two mediators, and the counterparty had no twin.

| load | seconds | goodput | p50 and p99, ms | the busiest threads |
| --- | --- | --- | --- | --- |
| counterparty, 3,000/s | 40 | 2,950 | 134 and 196. Its deliveries had 193 and 632 | the leader's loop 58%, the counterparty's core 48%, the followers' loops 28 to 40% |
| counterparty, 6,000/s | 40 | 2,178 | 1,955 and infinite | the counterparty's core 54 to 73%, the leader's loop 55% |
| the usual mix, 20,000/s | 40 | 10,786 | 742 and infinite | the leader's loop 72%, the cash issuer's core 51% |

**We expected a full thread, and over ten seconds none was.** At 6,000 a second the counterparty's core was idle for a third of the time, while 38% of the trades were refused. So the rules that
hold work back did not keep the bottleneck fed across a round trip of 20 ms. The leader's loop was as busy at 3,000 as at 6,000, so its cost follows packets and wake-ups more than trades.
With the mix, the leader's tunnel was up to 83% busy, one follower fell seconds behind, and the drivers lost up to 30% of their time to their hosts. So that run measures the machines too.

### The loss of a site

The peak ran for 110 s, with three members that had never started. No commit was lost, and every guarantee held.

| fault | longest gap between commits |
| --- | --- |
| The leader's site and the object store are cut off, and then lose power. | 0.45 s. A second election 0.3 s later cost another 0.27 s |
| 20 s later, a surviving sequencer loses power, and is started after 1.4 s. | 3.7 s. It was ready 2.7 s after its start |
| 20 s later, another loses power and its disk, and is started after 1.2 s. | 6.4 s. It was ready 4.9 s after its start |

Commits resumed within half a second of each survivor's being ready. Between the faults, the longest wait in any 2 s was 153 to 270 ms, as in the calm before.
Only 16% of the trades could settle, since the others needed a participant that had no replica outside the lost site.

**The canary audit of this run is void.** We stopped the nodes first, object servers included, and it then failed on every machine but theirs. It counts backups that it cannot read as a failure.
We kept only its last line, so that cause is inferred.

## The second runs

The counterparty's core, its notices and the leader's loop have since changed, and on one machine the driver and 150 other nodes hide what they gain.
So the question is again which rate holds across three sites, and what is full there. A third driver is added, since two were nearly full.

They ran at `9b7701c5`, on 20 machines with 152 cores. Each site had a mediator, and the counterparty had a twin in another site.

| load | the counterparty's quota | seconds | goodput | p50, ms | refused as overloaded | the busiest threads |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000/s | the default | 40 | 3,416 | 488 | 32% | the leader's loop 60%, the counterparty's decider 38% |
| 8,000/s | 256 MiB/s | 30 | 6,898 | 257 | 4.4% | the leader's loop 55%, the decider 60% |
| 5,000/s | 256 MiB/s | 30 | 4,590 | 163 | 2.0% | the leader's loop 64% |

Every p99 was infinite, since over 1% was refused. Every guarantee held, and the canary audit passed on each machine after the last run. It was not made after the other two.

**The first runs had lacked a setting.** A sender with the default quota may be only 512 envelopes ahead of all others at a reader. Across sites that comes to 5,000 or 6,000 trades a second,
which is where both builds stopped. With its quota raised, the counterparty settled 12,000 a second at the top of the swing, with a median of 230 ms.

**What is left is the response to a hiccup.** At 5,000 a second, one of the counterparty's twins fell a second behind while it used less than one core, for a cause that we did not find.
Trades were then refused for about 3 s, although both twins had caught up. In the other 20 s, each second's p99 was between 146 and 253 ms, at up to 7,400 a second.
At 8,000, two machines of ordinary participants lost over 40% of their time to their hosts.

Two kinds of waste showed. Both twins assemble and send every attempt, and up to 4% of attempts abort as `POSTPONED`.

## Ten minutes

The target asks for ten minutes, and runs of 30 s cannot say how often a hiccup comes, or whether the counterparty slows down as its store grows.
The same 20 machines are the smallest layout that keeps each twin and each sequencer apart.

**At `ec3d3ae5`, 6,000 a second did not hold.** Of 3.6 million trades, 21% were refused as overloaded. Goodput was 4,433 a second, and the median wait 203 ms. Every guarantee held.
The audit found no leak on nine machines, and did not finish in the 75 s that we gave it on eight of the nine that had participants.

In 276 of the 600 seconds the p99 was under 250 ms. Most of the others fell in about 25 episodes of up to 15 s, which came at the tops of the swing, where 9,000 a second are offered.
They were as frequent at the start as at the end.

**The slower twin looks like the limit.** Sampled every 2 s, one twin never lagged by more than 0.1 s. The other, whose decider was busier, lagged by 0.3 to 1.3 s about 15 times.
Clients call both, and both send attempts, so the slower one's queues can raise the member's level. That link is inferred, since no metric says which delay raised a level.
Several machines, the leader's among them, lost a fifth of their time to their hosts.

What to try next, in this order:

1. Export each level and the delay behind it.
2. Let a twin that lags send its callers to the other, and leave attempts to it.
3. Let a level fall as soon as its queue has gone. In an episode, over half of each second's trades are refused for about 6 s.

## With a primary twin

The quicker twin now sends all attempts, a twin that lags raises no level, and the leader exports each level with its delay. The question is whether the slower twin really was the limit,
and which delay raises a level next as the rate rises. One machine cannot say, since there all nodes starve together. The layout is the same.

| build | load | seconds | goodput | refused as overloaded | what happened |
| --- | --- | --- | --- | --- | --- |
| `da628a81` | 8,000/s | 50 | 6,432 | 7.1% | It ran at 11,500 a second through one top of the swing. Twice it stuck at 6,000 for 6 to 10 s, with idle processors. |
| with drafts of `28ca5c89` and `4f3cd556` | 8,000/s | 45 | 6,477 | 2.0% | It ran at 12,000 to 14,000 a second, and had one episode of 4 s. The leader's machine lost a fifth of its time to its host. |
| the same | 16,000/s | 32 | 3,913 | 61% | The counterparty's level went to 95% twice. Commits fell below 3,000 a second for 3 to 6 s with empty queues, and the lead moved once. |

Every guarantee held. No audit was made after these three.

**The slower twin was only part of it.** While it stuck, no reader lagged, but the busiest members' submissions all waited 0.2 s. My guesses were that both twins were sending, and then lost packets. Both were wrong.
The leader's intake thread slept up to 64 times without reading its sockets, which was found on one machine at the same time (`28ca5c89`).

The third run led to a slower rise and a faster fall of levels (`77578dd3`). The driver's bound of 8,000 open calls for each participant may have added to it, and is now 24,000 for one with twins (`9c87a5af`).

## The last runs

The question is which rate the finished code holds for ten minutes through one counterparty. The layout is the same.

| build | load | seconds | refused as overloaded | waits, ms |
| --- | --- | --- | --- | --- |
| `dd567a06` | 8,000/s | 40 | 25% | a median of 333 |
| `dd567a06` | 6,000/s | 600 | 0.07%, where `ec3d3ae5` had 21% | Of all that committed, deliveries included, a median of 184 and a p99 of 666 |
| `013bb4be` | 4,000/s | 600 | none | A median of 125, **a p99 of 181** and at most 299. Deliveries had 197 and 301 |

**4,000 a second held.** Every guarantee held there, and the canary audit found no leak on any of the 17 machines.

**The run at 6,000 was not judged.** My script wiped the nodes for the next run while the driver was still collecting, so its figures come from the outcomes and the trace alone.
A last run, which was to cut a site off under this load, never began, since its driver found an object server not yet answering. So the loss of a site has only the figures above.

**At 8,000 the leader's machine gave out before the counterparty.** The level that rose was the ledger's, the median reader's stream waited up to 150 ms, and the counterparty's deciding thread was a third busy.
The leader's machine sent 90,000 to 150,000 TCP segments a second at any rate, its tunnel took 78% of a core, and it lost a tenth or more of its time to its host. Other machines had carried that load with 2% refused.
So the next thing to try is fewer packets at the leader, such as by serving a site's readers from a follower there. After that the counterparty's deciding thread is full, near 14,500 a second on these machines.
