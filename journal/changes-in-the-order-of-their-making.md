# Changes in the order of their making

**Decision:** an overlay keeps its changes in a vector, and hashes only an index of their places (`ae051637`). Staged layers are asked only about tables that they have (`174d7437`).
Together they take about 4% off a replay of the counterparty. No stored byte changed.

## The problem, and how we knew

Point reads were 11% of the counterparty's samples, and merging layers 3%. The samples sat on single loads, so the cost is misses of the cache.

- An overlay's changes lay in a hash table. A merge therefore read their bytes at random, and left one trade's rows scattered.
- A scan passed over every change of the open transaction. With offers that took 4 µs a trade on the decider, and grew with the batch.
- `Transaction::insert` looked each new row up, only to assert that there was none.
- Of the samples in the search of a generation, 83% were on the load of the filter's line. Many of those look-ups are of tables that no recent batch has written.

The least is one sequential copy of each surviving row, an estimated 1 µs a trade, and one miss for each of a trade's eight families of keys.

## What each gained

`replay_core` ran both builds at once on one processor, so only ratios count. Every run of a recording left the same hash of rows. Times are µs for each outcome, in three pairs.

| the vector, the scan and the assertion | instructed: before | after | offers: before | after |
| --- | --- | --- | --- | --- |
| opening and drafts | 73.5, 73.1, 85.4 | 72.9, 70.9, 83.5 | 170, 162, 206 | 168, 159, 204 |
| deciding | 16.9, 16.6, 19.5 | 16.9, 16.3, 19.3 | 54.4, 51.1, 64.1 | 50.4, 45.4, 61.4 |
| books | 13.6, 13.5, 15.5 | 12.6, 12.2, 14.2 | 15.9, 15.5, 18.8 | 14.0, 13.4, 16.8 |
| merging layers | 11.5, 11.9, 12.8 | 9.4, 9.2, 10.6 | 14.3, 14.2, 16.5 | 11.6, 11.1, 14.5 |
| flushing | 4.9, 4.0, 5.4 | 3.3, 3.0, 4.2 | 18.3, 16.8, 20.8 | 15.4, 14.2, 17.7 |
| follow-ups | 38.7, 38.6, 45.8 | 39.5, 38.7, 47.0 | 31.6, 30.5, 39.4 | 32.6, 31.3, 40.0 |

Those three parts were not timed apart. The next were switches in one binary, in four replays and in one running node that [changed between them](two-ways-for-a-batch.md#how-it-was-measured) for 80 s.

| option | opening and drafts in a replay | the running node's four kinds of thread | outcome |
| --- | --- | --- | --- |
| none | 48.6, 49.1, 49.7, 48.4 | 215 | |
| **A generation knows its tables** | 47.7, 47.6, 49.0, 47.7 | 210 | Chosen |
| With that, each look-up first fetches the write buffers' filters | 48.2, 48.2, 48.9, 48.4 | 209 | Nothing |
| Or a helper fetches a trade's filters when it opens the envelope | 47.3, 47.6, 48.4, 47.9 | 212 | Nothing |
| Or twelve layers are merged at once, and not six | 47.5, 47.9, 49.3, 48.2 | 209 | It spares merges 1 µs, and gives every scan twice the layers |

[A patch](changes-in-the-order-of-their-making.patch) against `174d7437` has the last three. Its switches need `trial.rs` from [the other](two-ways-for-a-batch.patch).

**What it costs.** A row that is found takes one more load, which may be why follow-ups are about 2% dearer. One overlay holds at most 4 GiB, as a write buffer does.

**The assertion is back.** Without it, a rule that inserted over a row would not end the node, and the old row could come back once the new one is deleted. The three parts together took at most 2 µs off the drafts, which is too little to pay for that.

## Wrong guesses, and what is left

- **That merges would halve.** They fell by a fifth. A row is still copied about three times, and each time it is hashed into two indexes.
- **That fetching ahead would hide the filters' misses.** It showed no gain. Perhaps the two families of keys that an envelope names are too few of those that its rules read.

One index for all layers, with no merging, was argued and not built: a scan would meet hundreds of layers, and rows that have come and gone would keep their memory until the flush.
