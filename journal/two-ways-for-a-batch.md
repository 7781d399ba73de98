# Two ways for a batch

**Decision:** a batch of fewer than 96 deliveries stays on the loop's thread, from its envelopes to its answers. A larger one gets the helpers, the decider and the bookkeeper together (`87f25bbf`).
The counterparty's stages take a tenth less processor time at 3,000 to 5,000 trades a second. **This is far from the aim** of 120 µs a trade for the node, which would need a half. It cannot help at rates at which every batch is large.

## The problem, and how we knew

A batch took helpers from 16 deliveries, the bookkeeper from 48 and the decider from 96. So there were four ways, and a node at 4,000 trades a second, whose mean batch has 39 deliveries, used all of them.
A study had found that the stages cost twice as much in a running node as in `replay_core`, and blamed hand-overs and cold caches.

## How it was measured

The machine was shared, and its speed swung by more than any change here. So one binary switched between the settings every 150 ms, in a random order, and summed each thread's processor time for each setting.
All settings then met the same neighbours and the same swing of the load. Settings that should not differ came out about 2 µs apart. A batch that is under way at a switch counts for the wrong setting, which understates a difference.
[The patch](two-ways-for-a-batch.patch) has the switches and the designs that lost, against `26ed279e`. Runs are `bench --counterparty --counterparty-cash --settle-within-ms 3000 --participants 12 --contracts 50000`, in the profile `quick`, with the whole cluster on 8 cores.
Times are µs for each 4.05 deliveries, which is one instructed trade. The helpers' include the scheduler, the attempts and the merging of layers.

## Where the time went

| thread | 4,000/s: before | after | 5,000/s: before | after | `--offers`, 2,800/s: before | after |
| --- | --- | --- | --- | --- | --- | --- |
| `core` | 90 | 127 | 58 | 79 | 111 | 145 |
| `decider` | 22 | 26 | 31 | 32 | 56 | 61 |
| `bookkeeper` | 15 | 9 | 17 | 12 | 18 | 13 |
| helpers | 139 | 74 | 142 | 100 | 232 | 160 |
| **these four** | **266** | **236** | **248** | **223** | **417** | **379** |
| the API's | 112 | 117 | 80 | 83 | 78 | 80 |
| from read to decided, ms | 4.5 | 4.5 | 10.5 | 10.9 | 15.9 | 17.1 |

The last row counts a small batch's follow-ups and books, and not a large one's. The `core` thread's share is no limit: once it falls behind, batches grow and leave it.

## The options

| option | these four threads, against the same run's old way | outcome |
| --- | --- | --- |
| One threshold at 32, 48 or 64 | −6, −14 and −15 µs. At 48, two senders and an opener for 96 deliveries | Less than at 96 |
| **One threshold at 96, and an opener for 64 deliveries** | −30, −25, and −38 with offers | Chosen |
| The same with an opener for 32, or for 128 | −21 and −25, where 64 gave −25 | With 128 the decider did more, 78 µs against 61 with offers |
| One threshold at 128 or 192 | −24 and −24, and −45 and −44 with offers | No better for instructions, and the link waits longer |
| A pool that wakes the thread which has rested least, so that few stay warm | −2 and +7 | Nothing. Tokio's pool stays |
| Three or four helpers at work, in place of twelve | +1 and +5, and +3 beside the new threshold | The work moves to the decider, which went from 37 to 52 µs with three |
| The decider keeps a batch's first 128 deliveries, and nobody drafts those | +2 beside a threshold of 48 | The decider takes 52 µs |
| No drafts, or no helpers ahead of the decider | −6 and −4, on full processors | The decider takes 59 and 78 µs |
| Sends gather for 1 ms between batches too | −1 and −3 | Within the spread, and it delays every notice |
| Helpers claim 16 deliveries at a time, and not 4 | +3 | |
| The allocator collects its threads' caches less often, and has larger ones | Its share of the samples went from 6.2% to 5.6 and 5.3 | Up to 50 MiB more for a node |

## Whole runs

These compare `2ad19f77` with this change and [the overlay's](changes-in-the-order-of-their-making.md) together, alternately, for 8 s each. The figures are in the order of the pairs.

| load | the busiest node, µs a trade: before | after | p99, ms: before | after |
| --- | --- | --- | --- | --- |
| the counterparty, 5,000/s, 8 cores | 337, 348, 334 | 332, 294, 312 | 208, 242, 125 | 223, 156, 202 |
| 11,000/s, 16 cores | 353, 351, 351 | 331, 342, 317 | 375, 189, 200 | 194, 247, 176 |
| `--offers`, 5,000/s, 16 cores | 669, 657, 691 | 570, 575, 608 | 129, 105, 177 | 92, 95, 197 |
| the usual mix, 4,500/s, 8 cores | 130, 132, 127 | 124, 121, 120 | 112, 79, 86 | 102, 82, 79 |

Every guarantee held in those, and no funded trade expired. At 8,000 a second the usual mix overloaded its 8 cores under both builds, so that says nothing.
In one pair, 20,000 trades that fell due together drained in 7.5 s before and 6.2 after.

**What it costs.** On 8 cores the sequencers and mediators took 1 to 6% more in each of six pairs, and on 16 there was no trend. We did not find out why.
The histograms `batch_*_seconds` now count only batches of 96 deliveries or more. No test drives the threshold itself, and the simulator compares the two ways as before.

## Wrong guesses

- **That a running node's stages cost twice a replay's.** Run one after the other on the same cores, they took 238 µs with the link in a cluster that filled those, and 176 in the replay without it. Seconds later the same replay took from 131 to 192. So much of the factor is probably the machine.
- **That sizing the pool would save 8 µs.** It saved nothing here. Threads that sleep cost nothing, and what matters is how many are woken for how little.
- **That the claim of [10001](bugs/10001-a-low-purchase-took-a-normal-ones-cash-after-a-part.md) was the [2 to 6%](what-the-fixes-of-format-8-cost.md) that format 8's fixes added.** Claims, bars and terms together have 0.5 of 164 µs in a replay's profile. That figure was of all nodes, and its cause is still unknown.

## What stands in the way

The profile is flat, and the rules themselves are the cost. These are shares of the node's 19,724 samples at 5,000 a second, after both changes. The lower rows cut across the upper.

| | % |
| --- | --- |
| the scheduler and its attempts | 23 |
| deciding, with all the work of small batches | 18 |
| drafts | 10 |
| opening envelopes | 8 |
| the link | 6 |
| books | 4.5 |
| merging layers, and flushing | 4 |
| point reads of the store | 9 |
| the allocator | 7 |
| copying | 7 |
| sleeping and waking | 3 |
| the directory | 3 |

A replay on one thread, with no drafts, no link and no API, still takes 85 µs to open, decide and book a trade on this machine, and 58 for its follow-ups. With drafts the 85 become about 102.
So no arrangement of threads reaches 120. That takes fewer rows and fewer steps for an instruction, such as one decoded record for an open trade. That was not built, and nor were fewer allocations.
