# Filters for staged layers

**Decision:** a busy node's staged layers share one Bloom filter, and each write buffer has its own. Keys that differ only in their table's tag share a line of it. A helper merges the layers.

## The problem, and how we knew

Point reads were 14% of the counterparty's samples. A trade makes 59, which probe 400 layers, and two in three find nothing. That is about 0.8 µs a read, so they wait for memory.
The roofline is one miss of the cache for each family of a trade's keys, in each of three places: under 3 µs a trade.

## The options

| option | outcome |
| --- | --- |
| A filter for each layer | Not built. A layer's hash table already answers from one line |
| An index from each key to its newest layer, and no merging | Not built. Hits would skip the walk too, but scans would meet 400 layers |
| **One filter for all layers since the last flush** | Built |
| Huge pages, by `MALLOC_CONF=thp:always,metadata_thp:always` | 353, 333 and 337 µs a trade against 386, 351 and 373. [Sizing](../docs/operate/sizing.md) advises it for busy nodes. It is no default, since it [triples a quiet node's memory](waking-with-cold-caches.md) |
| Larger caches in the allocator, and no early purging | 358, 349 and 350 in the same rounds, which is within their spread |

Those are the runs at 11,000 a second of [the waits](waits-inside-a-busy-node.md).

## Wrong guesses

- **That the filters would save a tenth.** The whole change left the node's CPU as it was, within a spread of 5%. Probably the processor had been overlapping the probes of the layers, so that seven cost little more than one.
- **That the flusher had become dearer.** A long flush used to start a thread of its own, which ended before the tools that sum threads saw it. So earlier figures for a busy node are a few µs too low, and their `flusher` is mostly the merging of layers.

**The filters' gain is unproved.** [Switched off in the same binary](waits-inside-a-busy-node.md#each-part-by-itself), the node took 268, 270 and 269 µs a trade, against 288, 263 and 255 with them, and its tail was shorter.
