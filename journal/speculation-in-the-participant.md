# Speculation in the participant

**Decision:** helpers run the core's own rules for single trades on drafts, and the core validates and adopts those in the log's order. Large batches are decided beside the link's thread.
No rule and no stored form changed. One machine now settles 10,000 instructed trades a second through one counterparty, with 12 participants.
**This misses the target of 20,000.** Offered 16,000, the node got through 12,000 to 14,000 a second, and takes 378 µs a trade in all, where the aim was 250.

## The problem, and how we knew

[The pipeline](the-participants-pipeline.md) had left 127 µs a trade on a counterparty's core thread, and the target allows 30. This is that thread in a profile of a running node, at 2,000 a second on four shared cores.

| work | µs a trade | needs one order |
| --- | --- | --- |
| filing notices, with their assessments | 38 | no |
| beginning and ending attempts | 12 | no |
| opening what no helper had reached | 9 | no |
| reserving, committing and writing updates | 17 | yes |
| the scheduler and the timers | 10 | yes |
| the link | 21 | no |
| waking others, votes, and what the profile could not place | 24 | partly |

## The options

| option | what it promised | outcome |
| --- | --- | --- |
| Keep open trades typed in memory. | About 13%, by the earlier profile. | It was not built. Calls and follow-ups on other threads read those rows after every batch, so they must be published either way. |
| Give each thread a partition of the trade ids. | The first three rows. | It was not built. Allowances, waitlists, offers, high priorities and netting batches all cross trades, and each would need a new rule. Format 4 would need the old path beside it. |
| Apply the accounts first, and the instructions after. | The same. | It was not built. A vote needs the instructions' consent, and a reservation is hard to take back. |
| **Optimistic concurrency control**, as Kung and Robinson describe it. | The same, less the cost of adopting. | It was built. |

The earlier entry had turned speculation down, since any new rule with an effect outside the rows would be a silent way for twins to differ. Three things answer that.

- **The helper's step has no memory, and knows when that is looked at.** Queues, caches and the scheduler are behind references that raise a flag. Such a speculation is dropped, and the core does the work.
  The few effects that every trade has give no answer, so they go on a list: timers, appointments, waitlists, and the numbers of changes.
- **The store validates reads without knowing any table.** A draft notes whose write of each key it saw. The trade's id only guides which draft is laid over which.
- **An assessment asks whether a balance covers an amount, and not what it is.** The counterparty's cash changes with every commit, so a plain read would nearly always conflict. The core asks again, and compares the answers.

So an assessment still sees the balance at its own offset, and changes keep their numbers. The core never waits. While a helper holds the delivery that it needs, it prepares later ones, and failing that it does the work itself.

## What each change gained by itself

`examples/replay_core.rs` replayed 36,915 outcomes of a counterparty and 23,258 of a cash issuer, in batches of 64 envelopes. All builds ran at once on one processor of a busy machine, so only ratios count.
**Every build left the same hash of rows**, with no helper, with one that ran ahead, and with three that raced the core. The figures are µs for each outcome.

| build | counterparty: ahead | decide | decide with no helper | issuer: ahead | decide | decide with no helper |
| --- | --- | --- | --- | --- | --- | --- |
| prefetching | 45.2 | 53.5 | 75.5 | 20.2 | 28.5 | 45.7 |
| speculation, `380693c7` | 77.5 | 36.2 | 79.1 | 25.5 | 27.9 | 46.5 |
| filters in memory, fewer timers there, and rarer flushes, `85267121` | 76.3 | 34.4 | 76.4 | 25.6 | 28.0 | 46.1 |

The core adopted 98.5% of the counterparty's envelopes when the helper ran ahead, and 76% when three raced it on four shared cores. A slow recording exaggerates conflicts, since one trade's envelopes lie close together.
The issuer gained almost nothing, and paid 5 µs for it. Its work is accounts. So the commits of sealed trades are no longer speculated on.

The filters are for stores with many runs, which a replay of 25 s does not have. Their gain there is reasoned and not measured. Sorting the layers where they lie then took the flush from 7.8 to 4.7 µs.
Merging layers did not get faster, although it now hashes each key only once. Its time is misses of the cache.

## On a quiet machine of 32 cores

These are three runs of each build, with `--participants 12 --contracts 300000` and no link-time optimisation. The later build has this work up to `9051deaa`. It also has a floor under the waitlists' window,
and one notice for a coordinator's two roles. So the goodput is the gain of all three, and the separate thread was not timed by itself. Times are µs of CPU for each trade offered.

| | before | after |
| --- | --- | --- |
| counterparty, 10,000/s for 20 s: goodput | 5,836 to 6,176 | 9,791 to 9,792, with 2% unfunded |
| p99, and that of its deliveries | infinite | 96 to 107 ms, and 245 to 263 |
| its `core` thread and its `decider` | 90 to 91, with over 20% turned away | 35 and 40 |
| its helpers, its API, its flusher | 139 to 148, 145 to 149, 17 to 19 | 149 to 152, 123 to 124, 16 to 17 |
| counterparty, 16,000/s for 8 s: goodput | not run | 5,662, 6,952 and 11,840 |
| its `core` thread and its `decider` | | 11, and 75, 70 and 57 |
| the usual mix, 20,000/s for 8 s: the cash issuer's `core` and `decider` | 28 to 30 | 7 to 8, and 21 to 22 |
| p99 | 116 to 151 ms | **148 to 219 ms** |

At 10,000 a second the `core` thread still decides the smaller batches, so its 35 µs are not all the link's. The mix's p99 is worse, and we have not found which of the changes did that.
In two of the three runs at 10,000, a few funded deliveries never settled, though under 0.1%. The likely cause is that new funds go to the smallest amounts first.

**At 16,000 the decider was full.** It took twice as long as in a replay, probably because it did the helpers' share: six threads served both speculation and follow-ups, and late trades bring allegements too.
`9b7701c5` gave the pool up to twelve threads, of which one batch's follow-ups take three. In a replay, nine threads in place of three took the core from 48 µs to between 28 and 42. That was not timed on the quiet machine.

## On separate machines

One run at `9b7701c5` had three sites, a twin for the counterparty, and a raised quota. At a mean of 8,000 a second, 94% of the trades committed. The decider was at most 60% busy, and the node took 430 µs a trade.
So no thread of it was the limit there. Three things are open: both twins assemble and send every attempt, 4% of attempts were postponed, and calls were refused for about 5 s after one hiccup.

## How it is tested

`simulator/tests/helpers.rs` mixes calls at random, and compares a core that works alone with one whose helpers run ahead or race it, in batches of four sizes. It failed when the validation of rows was taken out, and when that of balances was.
It still passed without the flag on the core's memory, so that has a unit test of its own. No test drives the decider on purpose. It ran in one bench of 60 s with random faults, in which every guarantee held.

## Each stage beside its roofline

| stage | now, in a replay | roofline, estimated | what is left |
| --- | --- | --- | --- |
| open and speculate | 62 | 15 | A third is opening, and a quarter is reading rows through about a dozen layers. |
| adopt | 12 | 2 | It reads some nine allocations that another processor has just written, and updates B-trees. |
| reserve and commit | 14 | 2 | Holdings, contracts and updates are encoded on the core, and names are looked up again. |
| schedule | 3 to 8 | 1 | It could take the list of consequences on a thread of its own. |
| follow up | 24 | 10 | The node opens the view that it has just sealed, which is how it finds a side's bad parcel. |
| merge layers and flush | 12 to 17 | 2 | Every surviving row is copied about three times. |

Instructions that allow netting, attempts at a node that has high priorities, aborts and timers are still the core's alone. [Later](making-the-ordinary-path-cheap.md), helpers took on the aborts of attempts, and instructions that have had to wait.

## Wrong guesses

- **That a sixth of the work would stay serial.** It is over two fifths, because adopting a trade's drafts costs nearly as much as its accounts.
- **That a link with its own thread should send at once.** Each attempt would then have been a write of its own, and a wake-up of the leader. That was seen before it was built. It sends once for each batch, as before.
