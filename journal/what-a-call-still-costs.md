# What a call still costs

The counterparty's API took 84 to 94 µs an instructed trade, and now takes 66 to 68. **The aim was 20, and was missed by far.** With offers it has hardly moved.

## The problem

A study of format 7 put the API's threads at 64 of the counterparty's 267 µs, with 5.1 polls and 11 decodings of one record for each trade. The least is about 5 µs, as [calls in batches](calls-in-batches.md) counts it.

All runs here are `bench --counterparty --counterparty-cash --settle-within-ms 3000 --participants 12 --contracts 20000 --instruments 100`, for 5 to 8 s, in the profile `quick`, with folders in memory.
They had eight cores of a machine whose other cores were compiling, and everything costs about a third more there than in the study. The figures are the processor time of the node's main thread and its `api-worker`s, from `schedstat`.

## The changes

These ran alternately, with three seeds, at 5,000 trades a second. Each row adds to the one above. The last four are one binary with switches.

| | API, µs a trade | its wake-ups a trade |
| --- | --- | --- |
| `2ad19f77` | 83.5, 93.9, 85.4 | 0.24 to 0.58 |
| One read of the record in a poll (`7a6302f3`), one poll of an order over a snapshot (`3267ab26`), and leaner codecs (`9784e133`) | 80.5, 79.5, 80.1 | 0.34 to 0.47 |
| **The pool is used only above 0.7 of a core** (`7b036f32`) | 71.1, 70.0, 69.7 | about 0.14 |
| A filed coordination is not polled until its outcome (`7d567ba8`) | 68.1, 69.4, 66.3 | the same |
| One wake-up of the link for a turn (`c163cf6d`), since taken out | 67.7, 68.0, 65.9 | the same |

The first two commits without the third took 76.7 and 78.7 µs at 6,000 a second, against 84.3 and 82.7. The codecs were not timed alone. Their share of the profile fell by under two points.
A trade now has three polls and two decodings of its record.

**The pool was the largest item, and was on nobody's list.** The same calls took 77 µs on it and 63 on one thread, since an exchange is one task that wanders among four workers, and each batch crosses threads twice.
The pool was entered at 0.6 of a core and left at 0.45. So the quarter that it added was as wide as that gap, and one short peak held the API there. One threshold now does for both, and the pool's own cost keeps it from flapping.

It costs a longer queue on one thread, just below the threshold. At 9,000 a second, which overloads these cores, goodput was 2,511, 923 and 1,676 with the old thresholds, and 2,664, 1,370 and 574 with the new. That shows nothing either way.

**The study would have given filings a topic of their own.** That spares nothing here, since the coordinator's instruction does not wait for the outcome, and must be answered at the filing anyway.
Its poll has just read the record, so it can tell its rider that a coordination is there. If that is a rival's with other sides, the rider learns so up to 250 ms later than before. If there is none, it is polled at once.

Two more changes are at the edge of what these runs can show.

| change | before | after |
| --- | --- | --- |
| An offer's polls take the offset of the upgrade from the `Context`, and not from a file (`f925d7ea`). It was 5.5% of the profile. At 3,000 offers' trades a second | 88.6, 85.8, 93.0 | 88.1, 83.4, 91.6 |
| An order is admitted or refused in place, and a refused one is never watched (`707f3796`). The later binary has other changes too. At 5,000 a second | 67.3, 68.4, 68.2 | 69.7, 69.3, 65.3 |
| The same at 11,000 a second, far beyond capacity | 46.3, 51.2 | 51.5, 42.3 |

So the second has **no measured gain**. It stays because it spares each order an allocation and each pair a task, and a refusal the lock that the bookkeeper takes to wake calls.

The usual mix did not change. With 30 participants at 800 a second, they took 3.36, 3.31 and 3.58 ms a trade before, and 3.54, 3.43 and 3.46 after.

## What lost

**One wake-up of the link for all that a turn sends** (`c163cf6d`, taken out by `3e29e6d6`). We guessed that each notice woke the core's thread for a write of its own.
At 2,500 a second, with cores to spare, that thread woke 0.48, 0.50 and 0.52 times a trade without the change, and 0.47, 0.48 and 0.48 with it. The node took 431, 436 and 439 µs, and then 448, 438 and 440.
A turn has few calls at such a rate, and at a higher one the thread is mostly awake.

**A nap.** The API's thread sleeps out a beat before it waits for its sockets, as in [the earlier trial](calls-in-batches-nap.patch), but always. It was not committed. The pool was off.

| API, µs a trade, two seeds | no nap | 1 ms | 2 ms | 3 ms | 4 ms |
| --- | --- | --- | --- | --- | --- |
| 3,000 a second, with cores to spare | 99, 98 | 102, 100 | 91, 93 | 87, 84 | |
| its median wait, ms | 23, 26 | 34, 23 | 24, 29 | 27, 26 | |
| 6,000 a second, with the cores full | 62, 64 | 65, 65 | 62, 63 | | 60, 62 |

So it saves processor time only while there is plenty, and adds a beat to each of three hops. **Our guess that cold code made up most of the cost was wrong at capacity:** turns of two dozen trades cost as much for each as turns of ten.

## Where the rest is

These are shares of the API's time under `perf`. The first is a release build of `1ef33cd4` at 6,000 a second, and the second the last row of the first table at 4,500. Rows are rounded, and the builds inline differently.

| work | before, of 89 µs | after, of 74 µs |
| --- | --- | --- |
| finding how a call stands | 15% | 10% |
| making and encrypting the notice | 5% | 7% |
| decoding and parsing calls | 10% | 11% |
| admission | 5% | 6% |
| making commands, and dropping them | 6% | 8% |
| the stream of updates | 7% | 9% |
| HTTP/2, TLS, sockets, sleeping and waking | about 27% | about 16% |
| the table, polls' frames, places, quotas and answers | the rest | the rest |

By cause, the kernel now has 10%, the allocator 8%, copying 7% and cryptography 4%. The other 70% is spread over hundreds of functions, of which none has 3%.
So trimming cannot reach 20 µs. That would take a second path, which decodes a call straight into its notice and is answered by the core's events, and so states the rules for repeats twice. [Calls in batches](calls-in-batches.md) says how such a trial broke a promise.

| what is left to try | about what it could save |
| --- | --- |
| An offer's call that waits for the outcome is polled at every change of its status. Give the filing and the end a topic of their own | 4 µs of 85 |
| The answer to an offer that does not wait has its obstacles and near misses, which are 15% of the API's time. `brief` could leave them out, but promises them today | 13 µs of 85 |
| One entry in the table for a coordinator's two calls. Each would still need its place, its quota and its admission | 3 µs |
| Updates encoded from the bookkeeper's rows in hand. Reading and decoding them again is 2% | 2 µs |

A trace of a quiet member's system calls showed nothing to take out on the API's side but a second write, now and then, when an answer follows its update by one turn.
