# Young trades

**Until anything else is said of it, a plain instruction has one row and one timer, and is not assessed. It is another encoding of the ordinary rows, so votes, reads and the scheduler keep their one logic.**
**It misses its aim by far: the counterparty's node got about 5% cheaper, where the aim was half.** That is no more than runs differ by.

**It has been taken out again,** by `8f93ee6c`. The replay without youth found a second difference in the full tests, in the seeds 10500000004, 10500000029 and 70000000030, each with an upgrade or a disaster.
There a young node lacked a row that the other had. [A likely fix](young-trades-order.patch) keeps the order of contributions and a coordination that grow up. With it the first two pass, and the third has not been run.
To bring it back, revert `9cfd44d8` and `8f93ee6c`, apply that patch, and run all seeds. [Later counts](making-the-ordinary-path-cheap.md) say why it was not. The rest of this entry describes `a7b686e2`.

## The problem

[On separate machines](where-the-time-goes.md) the counterparty's decider took 71 µs for each commit, and was the only full thread. A profile of that node at `bbe22ff3` had no single hot rule.
Looking rows up took 28% of the decider and 26% of its helpers, and most look-ups found nothing, after probing every layer of the store.

A trade that settles in 100 ms still paid for all that one needs which waits for a day. At the coordinator it wrote and deleted its legs, two deadlines, two contributions with their parcels and their index, and three timers.
It was assessed three or four times. Each assessment read the party's balance, so a helper's draft was lost whenever that crossed the need, and a counterparty's balance does so all the time.

**The roofline.** The node must open three envelopes and two parcels, seal its own legs and a request, and write four rows that last. The study put that at 23 µs a trade, of which 1 is serial.

## The options

| option | finding |
| --- | --- |
| Make the ordinary path cheap, with one row for every instruction | It would help offers and dates too. But formats 4 to 6 replay through the same code and must leave the same rows, so both encodings would stay for ever. And what costs most is what a waiting instruction does need: its funds, its place, its deadline. Argued, and not built |
| The study's trial: a ring in the core's memory, its own approval, and notices that are replayed to grow up | The node went from 282-292 µs a trade to 136-145 with batched calls, and its decider from 60-62 to 35-37 (the study's figures, at `1d234e7d`). It had no twins, restarts or reads, and its eleven traps mostly come from having a second state and a second vote |
| The same on records of fixed width | 1.9-2.7 µs serially in a replay, approving everything. It never ran live |
| **One row that stands for the ordinary rows** | Chosen |

## The design

- `YOUNG` has a case's record, its legs and the contributions to it. Five tables answer from that row if they have none of their own, so every reader is right without knowing of youth.
- The core keeps nothing else, so a young step is a function of rows, and [helpers speculate](speculation-in-the-participant.md) on it as on any other. It reads no balance, so their drafts hold.
- A request is judged by the ordinary `judge`, `check_authority` and `reserve`. Sub-accounts, freezes, priorities of others, lots and named sides therefore need no rule here.
- Whatever would change a case takes it from `Step::life`, which grows it up: it writes the ordinary rows, and assesses once.
- The scheduler looks at it when it can be attempted, or when its allegement is due. A coordinator that is short takes a place without a row in the ordinary waitlist, so earmarks, precedence, standby twins and overload apply as ever.
- A coordinator no longer logs a release to itself for its first attempt. Its legs go straight into the request.

| the study's trap | what became of it |
| --- | --- |
| 1, a stall ages all at once | Age alone does nothing: see below |
| 2, starving older deliveries | They share one waitlist |
| 3, 5 and 6, calls, stale workers and offsets | Nothing changed: drafts are validated, and calls read rows |
| 4, depending on the log alone | Only rows decide. There is no count, since one row that all shared would spoil every draft. A contribution that needs an allowance grows up after half a second, and a row holds 4 KiB of parcels |
| 7, holdings | The vote is the ordinary one |
| 8, dates of changes | Each state is pushed when it begins. Only `KIND_FUNDS` comes later, as the manual allows |
| 9 and 10, scans and twins | A young case has a timer, so a rescan finds it. I first left that out, and a test of restarts showed attempts half a second late. |
| 11, digests | The ordinary ones |

## Growing up by age was wrong

The first form had each case grow up at 0.5 s by its timer, as the study says. On a starved machine, where the median wait was 1.3 s, nearly all did. Timers are the decider's own work, so filing had moved from the helpers to the one serial thread:
25% of it was in timers and 13% in growing up, just when the node had least to spare. It also struck the appointments of attempts that were on their way, and sent those twice. The study's remedy is a slow bucket.

Now a case grows up when an allegement comes back from the log, its own or another's. A helper does that, and overload already defers allegements, so a slow trade simply stays young.
The timer is only for its deadline. A contribution that nobody coordinates lapses with one deletion.

## What it gained

These are quick builds on 32 cores, with the counterparty's workload, 12 participants and four sequencers. Times are µs of CPU a trade at the counterparty. All rows but the first are three alternate runs of 14 s.

| build | trades/s | whole node | serial threads | helpers | goodput | p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| `d1f5083f`, on another machine, for 20 s | 9,000 | 364 | 84 | 149 | | 105-141 |
| that with the log's beat | 9,000 | 390, 353, 301 | | | | 179, 150, 110 |
| that with young trades instead | 9,000 | 346, 363, 336 | 79, 78, 78 | 131-151 | | 153, 189, 99 |
| with the beat | 15,000 | 370, 372, 295 | decider 52, 50, 40 | 174, 182, 143 | 10,814, 13,156, 14,662 | infinite, infinite, 214 |
| with young trades instead | 15,000 | 285, 333, 310 | decider 36, 42, 37 | 127-151 | 14,703, 14,701, 14,704 | 177, 340, 334 |

No pair differs by youth alone on one machine. The host held processors back for 89, 39 and 0.3 s in the beat's runs, and for 9, 32 and 7 in the others, so the better goodput may be partly that.
The aims were 145 for the node and 30 for the decider. **The share that settles young was not counted,** and neither was the cost when nothing stays young (`--apart-ms`). `replay_core --without-youth` is there to time youth alone.

**The wrong guess** was that rows and assessments were most of the cost, so that the study's gain would survive keeping one logic. I built without a profile of a node that kept up: both of mine were of starved ones. Youth as built keeps much that the study's trial had dropped.

| what is left, largest first | evidence | what to try |
| --- | --- | --- |
| Each young step still pays for a draft, and decodes and encodes the whole row. A new case takes five to eight look-ups that find nothing | Look-ups were 19% of the helpers in the starved profile | One row that says whether an id is known here at all |
| A look runs the whole assessment, and a delivery that waits has two | Looks were 38% of the helpers there, and assembling under half of that | Queue an unreleased coordinator from the core. Give `assemble` the contributions that the look has read |
| The scheduler is on the serial thread | 15 of 41 µs in a replay on a busy machine, three quarters of it deliveries' turns | Hash maps in the waitlists, and no decoding of the row in `next_turn` |
| A call decodes the whole row twice each time that it looks | About 26% of the API | Pass the record from `standing` to `check_deadline` |
| The coordinator opens its own view of what it has just assembled | 6% of the helpers | Take the root from the draft. First check what happens when a contribution's keys have lapsed |

Offers and dates gain nothing, and pay one more look-up wherever a case has no row.

## How it is checked

At the end of each seed, every store's stream is replayed by a core that keeps nothing young. That must not halt, must leave the same rows, and must have told each party the same states at the same offsets (`simulator/src/witness/youth.rs`).
Runs with tiny allowances are left out, since youth shows in two harmless ways there: a contribution is charged to its member's allowance only when it grows up, and a walk over the timers reaches a row at another offset.
The seeds have twins, restarts, pauses and random ends of batches. `simulator/tests/youth.rs` interrupts a young trade at each step.

**What it found.** In 8 of 348 seeds, a mere coordinator that grew up at its deadline was assessed before its timers had run. It missed the contributions that lapsed at that offset, and was pushed as unmatched and then expired. Such a case is no longer assessed.

**A mistake.** A record's last field is optional, and is read as absent only at the end of its row. I put the record first in the new row, and 253 tests failed at once.
