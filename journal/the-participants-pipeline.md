# A pipeline around the participant's core

**Decision:** helper threads open, check and prefetch ahead of a busy core, and assemble attempts and wake calls after it. The core still decides
everything on one thread, over encoded rows. **This misses its aim.** A counterparty's core was to take under 20 µs a trade, and it takes over 100.
[Speculation](speculation-in-the-participant.md) has since replaced the prefetching.

## The problem, and how we knew

A central counterparty is a side and the coordinator of every trade. For each, its node reads 5.5 envelopes: its instruction, its coordination, the other
side's contribution, often a turn at its funds, the request and the verdict. On a quiet machine of 32 cores its core's thread was full at 7,000 offered a second,
and it refused about half of them. That is about 270 µs for each trade that it settled.

The plan had said 74 µs. That was the busiest bank's time for each trade *offered to the ledger*, of which that bank had only a share.

## How it was measured

A temporary patch wrote each node's stream to a file. A replay fed that to a core over a new store, timed each stage by its thread's CPU time, and hashed all the rows at the end.
The shared machine's speed swung by a factor of two, so **the old and the new build ran at once on one processor**, and only their ratio counts.
For each change, the old and the new core left **the same hash**, with and without the first stage, on 15,000 trades of the counterparty and 16,000 of the cash issuer.

The streams were recorded at 500 and 700 trades a second, and replayed in batches of about 30 envelopes. A replay on one thread cannot show what it costs to pass data between processors.

## The stages

The times are rough, since they come from different moments. They are microseconds for each of the counterparty's trades, from replays of builds without link-time optimisation. The rooflines are estimates.

| stage | thread | before | after | roofline | what the roofline is |
| --- | --- | --- | --- | --- | --- |
| open, check and prefetch | up to two helpers | 25 | 50 | 12 | eight decryptions, and the hashes of two trees |
| decide | the core | 110 | **74** | 3 to 5 | a model on numbers in arrays takes 1, without instructions or timers |
| follow up and assemble | the core, and now helpers | 50 | 45 | 10 | five encryptions, the tags and one tree |
| merge layers and flush | the flusher | 7 | 7 | 1 | sorting and copying nine rows |
| write and merge files | the merger | 2.5 | 2.5 | 0.5 | hashing and writing 580 bytes |

The figure of 110 is the last replay's 74, divided by the ratios below. A running core also has its link, which took 9% of its thread, and 4% went on waking others.

## What each change gained by itself

| change | commit | counterparty's serial stage | cash issuer's | a node without helpers, for the same two |
| --- | --- | --- | --- | --- |
| Helpers check contributions and verdicts, and prefetch rows. A write buffer knows which tables it has, and a key needs no allocation. | `69144c20` | −16% | −9% | −6% and −4% |
| Helpers take the scheduler's looks. | `69144c20` | nine tenths of a further 50 µs leave the thread | nothing | nothing |
| Names are compared and parsed a word at a time. | `dacf55d2` | −3% | −3% | −5% and −1% |
| Small sets are sorted vectors, and an assessment skips suspensions while there are none. | `ee775efd` | −13% | −5% | −10% and −4% |
| Each thread caches names, contributors are read once, and a helper sorts the topics. | `aee69c40` to `2bbfe802` | −5% | −3% | −5% and −4% |

The first row has a price. Prefetching doubled the first stage, so a busy counterparty uses about 10% more CPU in the two stages together. A quiet node prefetches nothing.

These are three runs of each build on a quiet machine of 32 cores, with `bench --participants 12 --contracts 300000 --seconds 8`. The later build also has
an API on several threads, and smaller messages. So the threads' own times are the fair comparison, and the goodput is not.

| | `a5481c92` | `ee775efd` |
| --- | --- | --- |
| `--counterparty --counterparty-cash --settle-within-ms 3000 --rate 7000`: goodput | 2,380 to 3,102 | 6,828 to 6,902 |
| p99 | infinite | 127 to 162 ms |
| the counterparty's core, µs for each trade offered | 144 to 147, with about 40 to 53% refused or expired | 126 to 129, with only the unfunded 2% |
| its helpers | | 134 to 145 |
| the same at `--rate 13000`: goodput | 824 to 1,656 | 1,999 to 3,137 |
| `--rate 14000`, the usual mix: p99 | 125 to 136 ms | 83 to 93 ms |
| the cash issuer's core, µs for each trade offered | 39.6 to 42.5 | 37.3 to 39.2 |

The changes after `ee775efd` were timed only in replays. Those cannot show what the core gains by waking fewer threads.

## How it works

- **A look is a function of a snapshot.** The scheduler stays with the core, and hands looks out in sets of 16. Each case keeps an appointment one second ahead, so a helper
  that hangs costs that second and nothing else. A report is dropped if its case has changed since.
- **Prefetched rows lie between the batch's changes and its snapshot.** So they can never be stale, and no rule in the core knows of them. Most are rows that do not exist.
  Searching the store's buffers and files fell from 13% of the serial stage to 2%.
- **A large batch stays a layer of its own**, and the flusher merges the layers. Absorbing in place needs a moment without readers, which a node with many threads never has.
- **A flush is due at 12 MiB and not 1.** A counterparty's trade stages about 4 KB, so at 20,000 a second it would have flushed every 12 ms, and every row of an open trade would
  have reached the store, followed by its tombstone. For the same reason a read of holdings no longer flushes first. This was reasoned, and not timed by itself.
- **A busy core wakes one helper after a batch**, which wakes the calls and the other helpers. It does that after the batch is staged, and in the order of the batches.

## Where the rest goes

The profile is flat. No function of ours has more than 4%.

| by message | share | by kind of work | share |
| --- | --- | --- | --- |
| the 3.5 notices, each with an assessment and a record to save | 50% | about 50 reads of rows, half of it decoding | 20% |
| the verdict | 23% | about 40 writes | 17% |
| the request | 15% | B-trees, mostly timers and appointments | 9% |
| | | the allocator | 4% |
| | | the directory | 4% |

Only about a sixth is accounts and reservations, which are all that needs one order. The rest is the life of one instruction.

## Options that were not built

| option | what the profile promises | why not |
| --- | --- | --- |
| Keep rows decoded, and encode them at the flush. | about 13% | The rules take rows by value, and a clone costs half of a decoding. Memory could no longer be bounded by counting bytes. |
| Write changed accounts once for each flush. | 1%, and 3% at the issuer | The store already gets each only once for each flush. Readers need them at each batch. |
| Have helpers file notices speculatively, and validate what they read. | about 25%, after conflicts and applying the writes | Every new rule with an effect outside the rows would be a silent way for twins to differ. |
| **Partition the instructions' rows by trade id**, and keep only accounts serial. | up to five sixths | It is the only way to 20 µs. But an assessment reads the party's balance at its own offset, and numbers its changes in one sequence for each party. Both are visible to clients, so it needs a new rule in the protocol. |
| Let a coordinator that is also a side send one notice for both roles. | 14% | It needs a new call in the API. |

## Wrong guesses

- **That names were the cost.** `memcmp` and hashing were high in the profile, but the names gave 3%. Most calls of `memcmp` compare the store's keys.
- **That a quiet machine would be twice as fast.** The core took more there than in a replay on the busy one. It runs in smaller batches, and reads what other processors have written.
- **That words need no mixing.** The first hash of a name gave its padded words to the directory's multiplicative hash, in which the first letters hardly reach the bucket's bits.
  Tickers that differ only there would have collided. It was found by reading. The benchmark's names differ at their ends, and gained nothing. Mixing the bytes cost about 1% of a replay (`b0ec6744`).

## The bytes that a participant writes

Nothing was changed here, because little is left to take. With 15 participants at 400 trades a second for 30 s, they wrote 5.9 KB a trade, and their stores held 2.4.
Each row is written once to the store and once to a backup, and the rest is merges and the setup's last backup. Manifests and catalogs are a few pages for each backup.

| table | rows a trade | bytes a trade |
| --- | --- | --- |
| updates | 5.0 | 1,381 |
| contracts, with those of the setup | 20.0 | 399 |
| trade ids | 4.4 | 125 |
| instructions' records and changes | 2.6 | 119 |
| everything else | | 123 |
| indexes, filters, and rows that a merge has yet to drop | | 288 |

Most of an update is the mediator's signature, salts, hashes and memos, which a receipt needs and which do not compress. The next real gain is one signature for a batch of verdicts.
