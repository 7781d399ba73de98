# A backlog drains in order

**The leader keeps one account of stalls for all of its controllers. While a stall's backlog drains, work that has a settle-by time queues in order, and no pace or level stops it.**

## The problem

On separate machines, any stall of a second was followed by [6 to 8 s of refusals](ten-minutes-and-a-lost-site.md), at half of capacity. Two [replacements](one-window-one-queue-one-cut.md) of the whole control had failed.
So this time we counted which mechanism stops each call.

All runs have 20 participants and six sequencers in three sites, 20 ms apart, with `--counterparty --counterparty-cash --settle-within-ms 3000`. Several clusters ran side by side on 32 cores, each with its driver.
*Lost* trades were funded from the start, and never committed.

The first runs had 16 cores, and 6,000 trades a second with the usual swing. The counterparty, a bank and the leader each paused for 1 s, and the whole log for 2 s. A call counts each time that it is stopped.

| what stopped a call | a quiet host | a starved host, so near capacity |
| --- | --- | --- |
| a call had under 1.5 s left while the node had its own pace | **97,810** | **71,712** |
| the same, under a reader's pace | 0 | **64,995** |
| the ledger's level | 0 | **68,275** |
| a member's level | 555 | 374 |
| a level, because the call was a retry | 3,939 | **60,415** |
| the memory of refusals, after the level had gone | 0 | 2,542 |
| a reader's pace, or the node's own | 1,267 | 18,450 |
| attempts were held back, so every coordination was refused | 2,383 | 2,787 |
| the leader said that the node's work had waited 250 ms | 0 | 3,583 |
| lost, of 105,863 | 2,551 | 28,335 |

**With paces and levels switched off, the starved host lost 2,561,** in a run of its own. So the control cost ten times what the stalls did. The client's throttle repeats only a level's refusals, and was not counted.

- **A backlog is old by its nature,** so the rule on late calls refused just what a stall had held up. A pace also lets new calls go before those that it has stopped, which makes more of them late.
- **A backlog moves.** The counterparty's pause excused its own controller. Its backlog then queued at the issuer and the banks, which had never slowed down, and the ledger's level went to 77% within a second.
- **A new leader excused 2 s,** however long the election had taken.
- **One attempt that was held back for 0.4 s, or 64 for any time, refused all coordinations,** whichever members they needed.

Two leads were wrong. The memory of refusals made 1% of the stops. And a lagging member's allowance for its own notices had been exempted with [8700](bugs/8700-a-reader-that-was-catching-up-got-a-pace.md) already.

## What changed

| part | rule |
| --- | --- |
| one account of stalls | A gap in the log, an election, or a member that does not read on is a stall. A member's counts by its speed against the busiest's. Every controller gets five times that to drain, and at most 10 s. The excuse ends once nothing has queued for 2 s |
| paces | Only a swamped reader's pace stops instructions and attempts, and a reader that is draining is not swamped. The node's own pace stops neither, since its level sees the same queue. The link between paces and levels has gone |
| late calls | The rule holds only for a swamped reader |
| held attempts | They keep out no coordinator that is one of two sides. That one has all legs, and has met every pace itself |

Requests that carry their own timeout are paced as before, and the leader's windows bound a flood as before.

## What each part gains

These are of a trial, whose [patch](a-backlog-drains-in-order.patch) applies to `6c8389d8` and has the counters too. Four forms ran side by side, on eight cores each, three times. The first time, the host held processors back.
The load was 3,600 a second with the swing. The counterparty, the cash issuer and the leader each paused for 1 s and the log for 1.5 s, and a bank then stuttered for 3 s.

| form | lost, of 58,190 | ended as `OVERLOADED`, funded or not | goodput |
| --- | --- | --- | --- |
| before | 3,288, 289, 1,571 | 3,663, 0, 975 | 1,936, 2,362, 2,588 |
| no rule on late calls, and a looser check on held attempts | 5, 110, 52 | 0, 0, 0 | 1,902, 2,571, 2,643 |
| those, and one account of stalls | 1,675, 0, 0 | 2,587, 0, 0 | 1,793, 2,782, 2,657 |
| those, and no pace for a backlog | 250, 133, 0 | 0, 0, 0 | 2,038, 2,528, 2,688 |

**The first step is most of the gain, and the later two are within the noise.** They were kept since they alone stopped the levels and paces from acting at all, and since the first step could not land as it was.
By reading, a looser check would break the promise that what is taken settles while an issuer is overloaded. With paces out of a backlog's way, both rules can stay for a true overload.

The form that landed, `84b9a34d`, then ran alternately with the commit before it, three times each, on a quiet host. Every guarantee held in all of these runs.

| load, on eight cores | before | after |
| --- | --- | --- |
| those pauses: lost | 235, 102, 0 | 0, 6, 0 |
| their p99, ms | 2,782, 3,004, 2,282 | 2,274, 2,544, 2,493 |
| their goodput | 2,356, 2,292, 2,721 | 2,775, 2,641, 2,722 |
| twins for all at 2,000/s. A twin pauses, the leader's site is killed, a survivor restarts, and the site returns: lost | 0, 0, 0 | 0, 0, 0 |
| a counterparty at 12,000/s for 15 s, about twice capacity: goodput | 1,856, 1,451, 1,721 | 1,874, **1,030,** 2,263 |
| the usual mix at 14,000/s for 15 s: goodput | 3,897, 4,334, 5,103 | 4,772, 5,075, 5,718 |

The base lost far less here than in the trial's runs, so this shows a small gain on a quiet host. **The landed form was not timed on a starved one.** Nothing in it aims at the mix, so we claim only that it is no worse.
The return of a site refused nothing in either build, here or in simulated time, so the 8 s on separate machines were not reproduced.

## What failed

- **A stall measured as a dip in the whole flow** was the trial's form. A load that merely falls looks the same, and then excuses the next surge. The mix at twice capacity had 1,294, 4,561 and 4,247 with it, against 1,877, 4,899 and 4,593.
- **An excuse that runs its full time.** A cold start's election then excused the surges of three tests, which failed. Hence the end after 2 s of calm.
- **A level that waits until a queue has stood.** In simulated time, at a third over capacity, goodput fell from 100% of capacity to 66%.
- **Lower gains.** We guessed that the swings come from a loop that is too fast for three passes across sites. But with gains of 2 and 3 in place of 3.5 and 8, a counterparty at twice capacity had 842, 506 and 1,030, against 1,670, 1,635 and 2,160.
  Lower ones still, with an aim of 130 ms and no memory of refusals, gave 378, 345 and 283.
- **A lower aim.** At 50 ms a counterparty had 2,439, 3,656 and 1,676, and the mix 3,923, 3,708 and 4,491, which is a fifth less than at 80. At 30 ms both were worse than at 50. An aim that follows the work might serve both.

The new tests of pauses first ran at 75% of capacity. A pause of the log then gave a longest wait of 3,004 ms, against the trades' 3,000, so they run at the 70% that was asked for.
At 75%, the old control refused 15 and 59 calls in the two tests of the log, and passed the other five. At 70% it passes all seven, so an eighth demands no refusal at 75%, and fails without the fix.
The model lacks the scheduler and the clients, and shows far less than real nodes do.

## What it costs, and what it leaves

- **A true overload that begins with a stall gets its level later.** In `a_stall_excuses_no_lasting_overload`, goodput is back 10 s after a pause of 1 s begins, where it took 6. A busy member that feigns stalls can bring that delay about, for 10 s at most.
- **990 is open.** At twice capacity a counterparty commits about 5,000 a second, and only a third of those within a second. In simulated time the same controller reaches 100%, so the cause is in what the model lacks. A refusal's own cost is still not profiled.
- 991 and 2064 were not worked on.
- A burst at the start of a run is no stall by these rules, and can still raise the levels of single banks.
- A stall of one twin is not seen while the other reads on.
- Held attempts still keep out a coordinator that is no side, or that has more than two, whichever members its trade needs.
- At 40,000 a second the leader's loop is 80% busy, so any hiccup takes four times its length to drain. No control can change that, and no test in simulated time can show it.
