# The bookkeeper

**Decision:** the core keeps only balances and reservations. A second serial stage, the *bookkeeper*, works a batch behind it, and writes contracts, holdings, updates, changes and the requests in flight.
No rule and no stored byte changed.

## The problem, and how we knew

A replay of the cash issuer's stream under the usual mix had this profile of its serial thread. It was flat, and mostly misses of the cache.

| work | share | does a vote depend on it? |
| --- | --- | --- |
| finding, consuming and appending contracts | 16% | no |
| updates, and closing the id | 13% | only the id |
| holdings, the accounts of a trade, and the checks of conservation | 15% | only the amounts |
| the row of the request in flight | 6% | no |
| reserving and releasing | 12% | yes |
| mandates | 7% | yes, but they seldom change |
| adopting a helper's draft | 6% | yes |

Which contracts a payment consumes follows from the order of commits alone, and the balance afterwards does not depend on it.

## The options

| option | outcome |
| --- | --- |
| A serial stage on numbers of fixed width, with each account's oldest and newest contracts, and stateless workers that write rows | An earlier trial took 2 µs a trade and replayed 103,000 to 112,000 a second. It approved every request and had no ordinary path, so it would have been a second core beside the first. Reads of cold contracts would have stayed serial. Not built |
| Keep all decisions, and leave only the encoding of rows to a worker | The profile promises about 15%. Not built |
| Stage each batch at once, with a part that the first reader computes | Clients' threads would have waited for nearly every batch. Not built |
| Open the next batch while this one is decided | Below saturation there is no next batch yet, and at saturation the core helps its helpers. A draft over the older snapshot would often conflict. Not built |
| **Move all that no vote reads to a second thread, with its caches** | Built |

## How it stays one logic

A quiet node calls the same bookkeeper at once, with the same entries. A busy one lists them.

- **Any rule may still read any table.** Reading one of the bookkeeper's has it catch up first, even inside the batch, and spoils a helper's draft. So a new rule can be slow there, but not wrong. Writing one is an assertion.
- **Rules that ask for a balance never wait.** The core leaves a stand-in for each holding that it changes, and the real row is laid over that.
- **Clients, flushes and backups see only finished batches.** Votes and attempts leave before.
- Each commit carries the sum of its balances, which the bookkeeper compares with its own.

## What it gained

Each figure is processor time for one outcome, in µs, from `replay_core` with batches of 256 and seven helpers, old and new alternately, two runs each. The rows had the same hash before and after.
The machine was shared, and the same program takes about half as long on a quiet one. Compare within a row only.

| stream | thread | before | after |
| --- | --- | --- | --- |
| cash issuer, usual mix, 25,326 outcomes | decider | 45, 53 | 29, 31 |
| | bookkeeper | | 19, 20 |
| | helpers | 38, 48 | 61, 52 |
| | flusher | 8.0, 10.7 | 6.7, 7.1 |
| | merging layers | 8.5 | 8.5 |
| counterparty, instructed trades, 14,879 outcomes | decider | 68, 78 | 53, 61 |
| | bookkeeper | | 15, 17 |

The busiest thread has 40% less to do at the issuer, and 22% less at the counterparty. **The sum over all threads grew**, so a node with one or two processors gains nothing.
The figures are for `ced24ee0` as a whole: the bookkeeper, flat drafts, prefetching, and mandates checked on helpers. They were not measured one by one.
The decider's figure includes the drafts that it makes while it waits for its helpers (about a quarter at the issuer), and the replay's start (12%).

## The roofline, and what is left

The trial on numbers shows the least that the serial work can cost: 2 µs. The aims were 4 µs for accounts, and 12 µs for the whole decider, live. **Neither was shown.**
Reserving, releasing and committing balances take about 9 µs on the shared machine. No live run at 25,000 a second was possible there.

With young trades, the counterparty's replay (39,150 outcomes) has these costs:

| work | µs | what to try |
| --- | --- | --- |
| deciding, with every draft ready | 26 | A fifth of requests' drafts are not adopted even so. The cause was not found |
| deciding, while racing the helpers | 41 to 44 | The stream was recorded at 2,000 a second, so one batch of 256 holds a request and its own verdict. Record at the target rate before believing this |
| the scheduler, on the same thread | 13 to 15 | Three quarters is the turns of deliveries, even when nothing is short |
| the bookkeeper | 14 to 17 | It is the next serial limit. Holdings of different accounts are independent |
| helpers: drafts, and looks | 76 to 80, and 44 to 57 | They scale with processors |

Votes are still sealed on the decider. That is 1.4 to 3.5% of it, too little to pay for another hand-over.

**A trial for the scheduler.** A patch on `c955bc9b` finds lists and turns by hash, and decodes no record for a turn while nobody is silent.
The scheduler fell from 13.2 and 15.4 µs to 7.4 and 8.2. The two builds also had different versions of young trades, so the gain may not all be the patch's. It passes the crate's unit tests. Most of it has since become part of [a larger change](the-scheduler-as-a-stage.md).

**Live, count two threads as the serial stage.** A batch of under 96 deliveries is decided on the thread `core`, which also has the link. At 9,000 trades a second on a quiet machine, at `d1f5083f`, the counterparty's `decider` took 33 µs a trade and `core` 51.
On a starved machine, where batches are large, `core` took 8.5 µs for each trade offered. So most of the 51 is probably deciding, and the decider's 33 alone understates the stage.
With young trades at 15,000 a second, the two took 36 to 42 µs and 18.

## Wrong guesses

- We took the decider's position for what a client may read. A read with `min_offset` could then be answered from the batch before (7403). The simulator missed it because its shell finishes each batch at once; the load generator's check found it.
- Fetching ahead was meant to cost helpers nothing but reads. It sometimes made them do the bookkeeper's work, which is part of the rise in their figure.
