# Ten minutes, and a lost site

## The questions

Every run on separate machines since format 5 has lasted 40 s, and only one lost a site, by a cut and not by its power. One machine cannot answer these, since the load needs more than its cores, and its sites share a disk.

1. Which rate holds for ten minutes? What grows, or comes round only every few minutes, that 40 s hide?
2. When the leader's site loses power with the counterparty's primary twin, what do the trades wait that can do without it? What do its return and a wiped twin cost?
3. Where does the counterparty's time go when it has a machine to itself?

The layout is that of [the last runs](where-the-time-goes.md#the-method), with one more machine of participants in each site, since the issuers and the busiest members now have twins.
That is 23 machines with 176 cores, and `--twins 50`. The builds lack link-time optimisation. Each run added 2 million contracts.

## The first runs

These are of `22a5a70c`. **The hosts were far busier than before.** Most machines lost 10 to 30% of their time over nine minutes, and no second had a median under 142 ms, where 127 had been the whole run's.
A machine's loss in one run said little about the next, so we did not choose among machines. Every guarantee held in both runs.

| load | goodput | wait, ms | what the machines did | why the last were last |
| --- | --- | --- | --- | --- |
| 12,000/s for 40 s | 9,739 | 342, infinite | The deciders were 48 and 53% busy, and 89% at most. 10% were turned away | The lead moved in the first second, and refusals went on for ten more |
| 6,000/s for 540 s, with four faults | 5,547 | 258, infinite | They waited: each was idle for 43% or more | Stalls of 1 to 3 s, each followed by refusals |

The canaries of the second run were audited. 16 machines had none. The audits of the counterparty's two, of one of the cash issuer's and of one object server did not finish in 170 s.

**Nothing grew with time.** The medians of the last minute were the run's lowest. But the counterparty's store took 1 KB a trade, and each twin uploaded all of its own.

| second | fault | the trades that could do without the site |
| --- | --- | --- |
| 283 | A site is cut off and loses power, with the counterparty's primary twin, the cash issuer's, and two sequencers | Medians of 1,581, 350, 1,057 and 465 ms, with refusals in two of those seconds. Then as before |
| 318 to 372 | None | **Five stalls of 2 to 3 s.** Most began as the front of the counterparty's last twin called itself slow, and sent it to another site |
| 333 | A surviving sequencer is killed and started | Three of six are no majority, so there was no leader for 2 s. The backlog took 5 s |
| 379 | The site returns | Two seconds had p99s of 2,303 and 1,470 ms. The narrow window for a follower that is far behind had mended the rest |
| 465 | The second twin is wiped | It was ready after 48 s. Its backup was 45 s old, and a store that is still being fetched replayed no faster than the log grew. Three seconds had refusals |

The lead was not in the lost site, since it had moved three times by then, for no fault.

**So at 6,000 a second nothing was full, and the ledger's own reactions made the tail:** moves of the lead, moves between fronts, and refusals after each.

In the counterparty's own profile, helpers had 38% of the time, the API 14, backups 13, the decider 9, the link 7, the core's thread 6, the bookkeeper and the flusher 4 each, and merges 3. No function had over 2.5%.

**The judge was slower than the run.** It took 11 minutes for 3.2 million trades, on a third of a core. Its scratch blocks were dealt out to all three drivers, so two of three cost a round trip at each of many readings. The first 8 GiB now stay at home.

## After the scheduler left the decider, and the log grew calmer

The question is which rate is the first to fail now, and what is full there.

These are of `ef0ec919`, on 23 other machines, for 40 s each. This time the losses stayed with their machines: one of banks lost 58 to 67% in all three runs and was full, and the second twin's lost 33 to 42%. Every guarantee held. No canaries were audited.

| counterparty | goodput | wait | the limit | until the verdict | to the first party | to the last | what the machines did | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8,000/s | 7,759 | 206, 886 | 77 | 131, 619 | 52, 119 | 17, 179 | They waited. The primary twin's machine was idle for 55%, and its decider 22% busy. No fundable trade was refused | Two thirds were due in the second second, as a sequencer's disk took 158 ms to sync |
| 12,000/s | 11,468 | 274, infinite | 77 | 175, 434 | 71, 138 | 23, 254 | The decider was 32% busy, and 59% at most, where it had 53 and 89. 1.5% were refused, all **at the bottom of the swing** | A slower machine: 73% were last at the one that its host had starved |
| 20,000/s | 7,853 | infinite | 77 | 299, 2,623 | 69, 228 | 52, 687 | The primary twin's machine computed for 62% and idled for 29%. Its decider reached 94% and its flusher 80%. 53% were refused, and the first cut lasted 13 s | The lead moved in the second second, and all then waited for the counterparty |

Sequencers called themselves slow five times in four minutes, where they had done so 25 times in under five, and the lead moved once.

## On machines that their hosts leave alone

One starved machine had made the tail of each of those runs. The question is which rate holds for ten minutes without one, and what the loss of a site then costs.

**We did not get such machines.** We took 38, had each spin in short bursts for 20 s, and kept the 27 that lost least, at most 18%. Under the real load, four of them lost 57 to 69%, and two of those had lost nothing in the trial.
So the first guess was right: choosing does not help. Our own machines may share hosts. No run of ten minutes was made, since none could have held.

These are of `d4dbe9be`, with five machines of participants in each site, and three object servers. Every guarantee held in both. The canaries of the second were on none of 20 machines, and the audits of four more, the counterparty's among them, had not finished after 100 s.

| counterparty | goodput | wait | the limit | until the verdict | to the first party | to the last | what the machines did | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12,000/s for 40 s | 9,855 | 290, infinite | 77 | 172, 664 | 58, 142 | 20, 583 | They waited. The counterparty's machine was idle for 60%, and its decider 23% busy | Starved machines of banks. A stall in the first second was followed by eight of refusals, and then by none |
| 6,000/s for 360 s, with four faults | 5,529 | 265, infinite | 77 | 172, 1,451 | 57, 269 | 20, 266 | They waited, but for three in one site that lost 49 to 71% to their hosts | The faults. Before them nothing fundable was refused, and each second's median was 120 to 448 ms |

| second | fault | the trades that could do without the site | at `22a5a70c` |
| --- | --- | --- | --- |
| 140 | **The leader's site** is cut off and loses power, with both primary twins. The counterparty's node was only killed | A new leader after 1.0 s. Medians of 2,436, 1,586, 879 and 874 ms, and none of the sample refused | Refusals in two seconds, although the leader was elsewhere |
| 145 to 187 | None | Medians of 280 to 850 ms. All four sequencers were now needed, and one lost 56% to its host | Stalls of 2 to 3 s, with refusals |
| 190 | A surviving sequencer is killed and started | No leader for 2.6 s, and refusals in six seconds. Four more had some from second 203 | Refusals in three seconds |
| 230 | The site returns | **Refusals in eight seconds,** of which two came before it, and the lead moved | Two slow seconds, and no refusal |
| 295 | The second twin is wiped | It was ready after 14 s, from a backup that was 15 s old. Nothing was refused, and no median rose above 225 ms meanwhile | 48 s, and refusals in three seconds |

One run of each, on different machines, cannot say whether the build or the hosts made the return worse.

## What stands in the way

1. **These machines cannot show a p99 of 250 ms.** A trade needs the slowest of about 15 processes, and some machines stand still for hundreds of milliseconds at a time. On one quiet machine, in one site, the same build has 161 to 275 ms at 14,000 a second.
2. **Overload control.** Any stall of a second is followed by several of refusals, and a lasting excess of a third lost over half of the trades. [Its replacement](one-window-one-queue-one-cut.md) has not beaten it.
3. **The counterparty's whole node,** at 280 to 310 µs a trade. The target's swing then needs nine cores, and these machines have eight. [Its profile is flat](making-the-ordinary-path-cheap.md).

The decider and the log are no longer in the way.

## On one machine

Three alternate runs on 32 quiet cores, without link-time optimisation, with four sequencers, 150 participants and 2 million contracts. Every guarantee held in each.

| load | `1d234e7d` | `d4dbe9be` |
| --- | --- | --- |
| the peak, 10 s: median, ms | 15.3, 15.3, 15.6 | 18.0, 17.8, 16.6 |
| its p99, ms | 37, 30, 30 | 36, 39, 40 |
| its CPU a trade, ms | 3.10, 3.25, 3.14 | 3.27, 3.23, 3.18 |
| counterparty, 14,000/s for 20 s: goodput | 7,221, 6,988, 6,794 | 13,766, 13,722, 13,731 |
| its p99, ms | infinite in each | 275, 208, 161 |
| its deliveries' p99, ms | infinite | 507, 372, 273 |
| with `--offers`, 8,000/s for 15 s: p99, ms | not run | 206, 195, 222 |

**The peak is slower than in format 6,** by 2 ms at the median and about 8 at the p99. [The cause](what-the-peak-lost.md) is the file that each node syncs.
