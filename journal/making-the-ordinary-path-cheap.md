# Making the ordinary path cheap

**Decision:** [young trades](young-trades.md) stay out. Every instruction keeps its one set of rows, and the work on them was trimmed where a count showed waste.
Helpers now also work on instructions that have had to wait, and on aborted attempts. **The helpers run 17% fewer instructions, but take only 7 to 16% less time, where the aim was half.**

## The problem, and how we knew

A counterparty took 330 to 360 µs a trade, and the target allows 180. Young trades had been built from profiles of starved nodes, and gained 5%.
So this began with a node that kept up: 12 participants at 1,200 trades a second, recorded, and replayed by `replay_core` in batches of 64 under callgrind. That counts exactly, however busy the machine is.

| stage, for one trade | thousand instructions | largest parts |
| --- | --- | --- |
| helpers open | 100 | the request 44, two notices 21, the checks of contributions 14, the verdict 20 |
| helpers draft | 143 | filing 91, of which assessing is 38. Judging 30. Closing the id 14 |
| looks | 144 | opening the node's own view 43, encrypting 27, reading and assessing 36 |
| decider | 49 | the scheduler's lists and the timers 13, commits 11, adopting rows 9 |
| the scheduler's turns | 26 | |
| bookkeeper | 41 | the update 10, the request's row 6, changes 5, contracts 5 |
| merging layers | 32 | |

| for one trade | count |
| --- | --- |
| look-ups that reach the store | 59, of which 11 check an insertion. They probe 400 layers |
| rows set | 42, of which 12 are deletions |
| decodings | 4.6 records, 6.5 contributions, 2.8 instructions, 13 legs |
| look-ups in the directory | 152 by name, 60 by number |
| encryptions and decryptions | 19, each of which expanded its key |
| hashes and derivations of keys | 39 and 5.7 |
| allocations | 305 |
| drafts lost | 3.5% of instructed trades' and 21% of offers', with no thread racing |

**The roofline,** estimated: 13 decryptions and encryptions, 45 compressions and nine rows that last are about 60 thousand instructions, against 543.

## The options

| option | finding |
| --- | --- |
| Young trades again | By the table they could save about 105 thousand, mostly of filing. Half of that is look-ups and names, which can be made cheap for every path. The rest is a tenth, for a second encoding that offers and dates cannot use. Argued |
| One row for a contribution, in place of four | About 8 thousand, and formats 4 to 6 would keep the old rows beside it. Argued |
| Have the bookkeeper write its counts once a batch | About 3 thousand, and a quiet node would pay 1. Argued |
| Have a helper claim 16 or 64 deliveries, and take them by kind, so that the code stays warm | Tried. The medians of twelve replays were 88.3 and 90.2 µs, against 88.5 |
| Drafts for timers | With three of twelve members paused, and 28% of trades expiring, timers were 17 of the 73 serial µs. Not built |
| **Trim what the counts show, and lose fewer drafts** | Built |

## What each change gained

The figures are thousands of instructions a trade. They come from the functions concerned, in one pair of replays of about 880 trades, so only the total was measured as a whole.

| change | before | after |
| --- | --- | --- |
| A pair's key is expanded once | 10.3 | 1.9 |
| Threads share one table of names, whose slots are written once | 21.7 | 14.1 |
| A trade's id is packed and decoded with less copying and dividing | 6.6 | 3.9 |
| A helper is handed the request that a verdict is on, and does not decode its row | 6.1 | 0.2 |
| A coordinator's own contribution is filed first, so it is assessed once | 18.4 | 1.1 |
| An assessment asks only after the sides that are not ready | 9.2 | 2.6 |
| **Helpers in all** | **256** | **212** |
| The decider, the bookkeeper and looks in all | 37, 34, 145 | 34, 32, 133 |

The rows had the same hash before and after, in both recordings. A plain coordinator [no longer logs its own contribution](the-scheduler-as-a-stage.md), so the fifth row now holds only for one with controls or netting.
Four later changes were not counted by themselves: no rows for two equal deadlines (3.7 thousand before), slots that hold their names inline, notices that a helper frees at once, and the drafts of aborts.

## Drafts for contenders

An instruction that has been alleged adds its need to two sums for its funds, and an attempt compares the sum with the balance. So the drafts of any two conflicted, and most also looked at the core's queues.
Every offer has a rank, and every dated instruction is alleged. So is every plain one once the node is half a second behind, which gave its serial stage the most to do when it had least time.

A helper now lists its additions, and supposes that its attempt is in turn. The core puts each bid to the same rule before it adopts the draft (`participant/src/core/instruction/contest.rs`).
The rule also no longer counts an attempt's own need among the others', which had sent nearly every delivery to a scan.

| replay | drafts adopted | decider, µs |
| --- | --- | --- |
| offers, 17,545 envelopes | 13,935 before, 17,251 after | 101 before and 73 after in one run. 65 and 56 as medians of six |
| instructed trades, 28,302 envelopes | 27,305 before, 28,186 after | no change that could be told |

The one run had both builds at once on one processor of a starved machine.

## The wrong guess

**That time follows instructions.** The helpers went from 95.3 µs to 88.5, as medians of twelve replays, and from 85.9 to 77.9 at best. A later nine gave 101.4 and 84.9. That is under one instruction a cycle, on a host that stole half of the machine.
A profile by time showed where the processor waits, and all of it is for data:

| of the helpers' 88 µs | µs | what was done |
| --- | --- | --- |
| probing layers | 12 | They have filters now |
| freeing the last batch's results | 8 | Notices are freed at once, and the rest is fetched ahead |
| the directory's slots | 6 | One pointer fewer |
| copying | 5 | |

## Where it stands

The same recording was replayed at `1615bbef`, which also has the store's filters and the scheduler as a stage. It still has coordinators' own contributions, so it understates that build.
The times are medians of nine replays on the starved machine, whose runs differ by 15%.

| for one trade | thousand instructions, before | after | µs, before | after |
| --- | --- | --- | --- | --- |
| helpers open and draft | 256 | 206 | 101 | 84 |
| decider | 37 | 24 | 33 | 24 |
| bookkeeper | 34 | 32 | 16 | 17 |
| all stages | 523 | 424 | | |

**No live gain was shown for these changes alone.** Twelve alternate runs at 4,000 trades a second and at 2,500 by offers say nothing: the host stole half of the processors, and neither build kept up.

## What is left

- **A draft is about ten allocations,** which one processor writes, a second reads and a third frees. One arena for each helper and batch would make those a stream. That is the next thing to try.
- **Offers cost twice as much,** at 1,018 thousand before these changes. They decoded 15 instructions' records and 9 offers', and an offer that is alleged for a moment enters seven books.
- Aborts that end a trade, timers, high priorities, and allegements that are charged to an allowance are still the core's alone.
- The table of names keeps those that are asked for first, up to 8,192 of each kind. In a larger directory, a name that gets busy later goes through the slower cache behind it. That was not timed.
- No other item is above 3% of the core's work. So profile-guided optimisation, with a profile that the release's build makes afresh, may gain more than any one change. It was not tried.
- **The seeds never send both roles in one notice,** which is how a counterparty instructs. Only `simulator/tests/both_roles.rs` and `helpers.rs` do.
