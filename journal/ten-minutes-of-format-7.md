# Ten minutes of format 7

**8,000 trades a second held for ten minutes over three sites, with a p99 of 238 ms,** in one run of `84b9a34d`. The target of 20,000 is missed.
That run had a larger first receive window than Linux gives, and its sequencers had the machines that had lost least to their hosts. Two earlier runs of ten minutes missed.

## The questions

No build of format 7 had run for ten minutes on separate machines, so [format 5's 4,000 a second](three-sites-on-machines.md#the-last-runs) was still the most that had held.
One machine cannot say more, since the load needs more than its cores and its sites share a disk.

1. Which rate of the counterparty's load holds for ten minutes over three sites 20 ms apart, with a p99 of 250 ms and 99.9% within 1 s? Which is the first to fail?
2. What does the loss of the leader's site cost at that rate?
3. When a second is slow, did a machine stand still, or did the ledger? Do smaller machines stand still less?
4. Added for the second set of machines: does a larger first receive window end the stall in a run's first seconds?

## The method

The smallest layout that answers them keeps apart each sequencer, and each twin of the counterparty and of the cash issuer, as in [the last runs](ten-minutes-and-a-lost-site.md).
There were two sets of 25 virtual machines. The first had 156 cores, in machines of four and of eight. The second had 184, and only its four object servers had four.
Three drivers and the object servers were 2 ms from every site. Traffic went through tunnels that used the machines' own cores, with an MTU of 60,000.

Each run had a new ledger, a new seed, and `--counterparty --counterparty-cash --settle-within-ms 3000 --replicas 2 --twins 50 --contracts 2000000`.
**Every guarantee held in all 24 runs, and each one's audit finished on every machine that had nodes, with no leak.** The audits were not given the outcomes, so they did not check that every memo is where it should be.
Two more runs never began, since our script started some machines before others were founded. `stalls.py` is new, and records when a processor stands still.

## The first machines

These are of `6c8389d8`, without link-time optimisation. Waits are in ms, as the median, the p99 and the p99.9 of fundable trades.

| placement | offered | goodput | waits | deliveries' p99 | what the machines did |
| --- | --- | --- | --- | --- | --- |
| as they came | 4,000/s for 40 s | 3,913 | 120, 182, 245 | 279 | The leader's lost 1% to its host, and three others 38 to 56% |
| | 8,000/s for 40 s | 7,810 | 178, 396, 1,004 | 700 | The leader's lost 22% |
| | the same, with twins for all | 7,833 | 165, 281, 340 | 456 | It lost 7%, so this does not show what twins gain |
| | 12,000/s for 40 s | 11,769 | 250, 470, 710 | 695 | A driver's lost 59% |
| | **6,000/s for ten minutes: missed** | 5,881 | 163, 357, 530 | 576 | The leader's lost 18% |
| sequencers on the quietest | **8,000/s for ten minutes: missed** | 7,841 | 150, 275, 456 | 436 | The leader's lost 2%, and its neighbour, with four cores, 9% |

No fundable trade was refused in these, and the lead never moved. Twelve deliveries expired or were refused in the first placement's runs, and the first five led to [bug 9600](bugs/9600-a-delivery-was-given-funds-that-an-attempt-had-taken.md).

**Wrong guess: that machines stand still for long.** In these six runs no processor stood still for over 160 ms, even on machines that lost over half of their time. The loss is thousands of wake-ups that are each a little late,
so it raises the median. A round trip within a site took 4 to 8 ms under load, and 1 at the least. Machines of four cores lost as much as those of eight.
The guests' polling before they halt was switched off as they came, and we left it so.

**Whose loss counts.** We fitted each second's median to the load and to each machine's loss in that second, which explains 75 to 81% of its variance.

| ten minutes at | each 1,000 a second adds | each 1% that a machine loses adds |
| --- | --- | --- |
| 6,000/s | 7.2 ms | 1.9 ms at the leader's, and 1.1 at its neighbour's |
| 8,000/s | 4.4 ms | 1.5 ms at the leader's neighbour's |
| 8,000/s, on the second machines | 3.3 ms | 1.0 ms at the neighbour's, and 0.5 at the leader's |

The neighbour passes the log on to a site, so it matters as the leader does. We had written that choosing among machines does not help. Choosing by a trial of spinning does not, but choosing the sequencers' by their loss under the real load seems to.
We did not time the two placements alternately.

**Wrong guess: that the leader's wider gaps feed the delay.** It spaces entries up to 12 ms apart when members have queues, and most of the slowest seconds had such gaps. So we set `LONGEST_GAP_FOR_QUEUES` to zero, and ran 12,000 a second for 40 s, alternately.

| | medians | p99s |
| --- | --- | --- |
| as it is | 170, 179, 222 | 296, 406, 595 |
| without the gap | 152, 172, 191 | 751, 1,791, 513 |

Among seconds with the same delay at the leader, the medians differ by only 2 to 14 ms, and the tails are no better. The gap stays. One run without it at 8,000 a second had 143, 206 and 278.

## The stall in the first seconds

We had suspected the driver, or connections that were dialled late. **It is TCP's receive window.** Linux grows that from 128 KB as data comes, and `ss` showed busy links held to 60 to 90 KB for up to 1.4 s:
the leader's to the other sites, its neighbour's as it began to pass the log on, and a front's to the cash issuer. In two runs a sequencer called its link slow in those seconds, and banks' trades were refused.

These are alternate runs of `6c8389d8` on the second machines, at 12,000 a second for 15 s.

| `net.ipv4.tcp_rmem` | the first second's p99 | the run's p99 | the longest that a link had waited for its window |
| --- | --- | --- | --- |
| `4096 131072 33554432`, as it came | 1,730, 831, 1,950 | 1,280, 598, infinite | not measured, 1,068, 1,260 |
| `4096 4194304 33554432` | 238, 292, 405 | 290, 280, 788 | not measured, 20, 84 |

[sites.md](../docs/operate/sites.md) now advises the second, and all runs below had it. An MTU of 60,000 may magnify the effect, since the first window then holds one segment. We did not try 1,500.

Nodes do not set it themselves. `SO_RCVBUF` is capped by another setting, and stops the window from growing. Raising and lowering `SO_RCVLOWAT` might do it, and was not tried: it would also widen what a stranger or a frozen reader can leave in the kernel.

## The second machines

These are of `84b9a34d`, built with `--release`. The machines were given their roles by what they had lost in the six runs above.

| offered | goodput | waits | within 1 s | deliveries' p99 | what gave out |
| --- | --- | --- | --- | --- | --- |
| 8,000/s for 40 s | 7,816 | 125, 184, 278 | all | 289 | Nothing |
| **8,000/s for ten minutes** | 7,840 | **139, 238, 387** | 99.998% | 372 | Nothing. All 4,704,052 trades that could be paid for committed |
| 12,000/s for 40 s | 11,351 | 168, 1,869, 2,747 | 97.3% | 2,127 | Nothing was full. The sequencer through which one site got the log lost 42 to 60% for nine seconds, and that site's banks were up to 1.3 s behind. It did not call itself slow |
| 20,000/s for 40 s | 13,482 | 553, infinite, infinite | 75% | infinite | **The counterparty's eight cores.** They committed 17,000 to 26,000 a second at a top of the swing, where 30,000 are offered, and 17% of all trades were refused. The same site fell behind at the first top |

The margin at 8,000 is thin: 76 of the 600 seconds had a p99 over 250 ms. Of the 14 over 400, twelve came as one machine of banks stood still for 47 to 226 ms at a time.
Nothing grew with time: the minutes' medians were 125 to 149 ms. A trade took 2.63 ms of CPU, of which each twin of the counterparty had 0.2. The lead did not move in any of the four.

At that top of the swing, the counterparty's decider ran for 51 to 72% of the time and waited for a processor for 20 to 33% more, although its machine was idle for a fifth. The leader's loop was at most 67% busy.

## A lost site, at 8,000 a second

This is one run of 270 s. No commit was lost. The waits are of a fifth of the trades that can do without the leader's site, deliveries aside.
59,176 fundable trades expired, about a fifth of those due while the site was away, since only 50 members have twins.

| second | fault | what it cost | the aim |
| --- | --- | --- | --- |
| 30 | **The leader's site** is cut off, and 2 s later loses power, with the counterparty's primary twin | Another led after 0.5 s, and commits stopped for **1.5 s.** Three seconds had p99s of 1,637, 1,636 and 490 ms, and the next 154. None of the sample failed. Three of the next 37 seconds were over 250, and at most 340 | Met: commits within 2 s, and 250 ms within 10 s |
| 70 | A surviving sequencer loses power, and is started after 1 s | Commits stopped for **2.8 s,** and some trades that were due in those two seconds missed their deadline of 3 s. The median was 194 ms in second 73 | |
| 110 | The site returns | Its sequencers were ready after 9 and 11 s, and the counterparty's twin after 21. Nothing was refused meanwhile. For 32 s the medians were 156 to 285 ms, and the p99s up to 724 | It caught up under load, but not within 250 ms |
| 158 | None | The leader sent a returned sequencer 100 MB/s more than the log for 4 s. 234 trades that could be paid for were refused or expired. **The cause is not known** | |
| 200 | The standby twin is wiped | It was ready 6.5 s after its start, from a backup that was 14 s old. Nothing was refused, and the medians stayed at 135 to 175 ms | Met |

[The last such run](ten-minutes-and-a-lost-site.md#on-machines-that-their-hosts-leave-alone) had eight seconds of refusals at the return, at 6,000 a second. The build, the window and the hosts all differ, so we cannot say which helped.
We told the primary twin by what each sent. Only this run kept its data on disks that can lose power, and one sequencer's syncs there took over 100 ms at times, once before any fault.

## The tools

Neither needed a fix. Judging 4.8 million trades took under three minutes, where 3.2 million had taken eleven. Their audit took up to four minutes at the counterparty, which had never been given that long.

## Not run

- Ten minutes at any rate above 8,000, any step between 8,000 and 12,000, or a second run at 8,000.
- The release build with Linux's own receive window, or on machines as they came.
- `cc84e3ab`, which has eight later commits to the crates, and 50 million contracts.
