# Direct calls, and other ways to run cold code faster

**A trade at the peak fell from 3.07 to about 2.89 ms of CPU, and at 17,000 a second from 1.20 to 1.15. The p99 did not change. The targets of half the CPU and a third of the p99 are not met.**
The limit is the main threads of the 140 quietest participants, which take 1.3 ms of a trade at the peak and 0.6 ms at 17,000 a second, with a flat profile.

## Where a trade goes

This is a quiet machine of 32 cores, with direct calls and the profile `quick`. The command was `bench --seconds 9 --contracts 1000000`, which is the upper half of a swing.
Each cell has the microseconds and the context switches for one trade. System calls were not counted again.

| threads | the peak | `--rate 17000` |
| --- | --- | --- |
| main threads of the 140 quietest participants | 1,325; 8.0 | 603; 2.2 |
| all their other threads | 104; 1.1 | 57; 0.3 |
| the ten busiest: main threads | 384; 2.4 | 137; 0.35 |
| their cores' own threads | 126; 0.8 | 40; 0.2 |
| their helpers and deciders | under 15 each | 58; 0.16 |
| the leader's loop, intake, delivery and disk | 182, 111, 94, 62; 3.8 in all | 35, 33, under 6, 12; 0.7 in all |
| both followers | 466; 5.3 | 148; 0.8 |
| both mediators' loops | 130; 1.0 | 39; 0.1 |
| their pools | under 15 | 45; 2.7 |
| the driver | 424; 3.4 | 217; 0.8 |

**We had expected quiet nodes to pay for the new helper threads, and they do not.** They already do all their work on one thread.

## What was kept

| change | why | its own gain |
| --- | --- | --- |
| Calls between crates are direct (`4fedc327`). | In the release build of `72e20d23`, 201,000 of 297,000 calls went through the global offset table. Each loads from a page that the process has to itself, and is an indirect branch. | The peak went from 3.07 ms to 2.94 and 3.01, and 17,000 a second from 1.20 to 1.17 and 1.20. Side by side, participants took 3.0 to 4.4% less. It was not timed with link-time optimisation. |
| A participant keeps to one thread until that is half busy, where it left at a third. | Moderately busy nodes paid for two threads, and were no faster. | With a limit of two thirds, the ten busiest took 497 µs against 547 and 553, at the same wait. A half was not timed. It stays below the 60% at which the API starts its workers. |
| A mediator shares out only batches four times as large, among four threads. | Its pool spun for work, which was a third of all the cluster's context switches. | With the larger batches alone, mediators took 73 µs and 1.5 switches at 17,000 a second, against 85 to 88 and 2.8 to 3.0. The bound of four threads was not timed. |
| A small run gets its resident filters after 16 misses, and not 4,096. | Lookups in the block cache were 2% of a quiet node. | Side by side, participants took 0.5 to 1.6% less. |

Rustc avoids the procedure linkage table only under full RELRO. With `relro-level=partial` it emits ordinary calls, which the linker makes direct, and `-z now` brings full RELRO back.
The program is still position-independent, and `readelf` shows `BIND_NOW` and both tables inside `GNU_RELRO`. Whoever sets `RUSTFLAGS` replaces both flags, and loses only the gain.

At first the limit of a half kept the rule that time without a processor counts by half. A thread that was always waiting for its disk would then never have given the core up. That time now counts by three quarters.

## What was not kept

The quiet machine's figures are single runs, to be compared with 2.94 and 3.01 ms at the peak, and 1.17 and 1.20 at 17,000 a second. The peak's p99 ranged from 21 to 35 ms with no pattern that we trust.
"Side by side" is participants' CPU in small clusters that ran at the same moment on four full cores. [The patch](direct-calls-and-cold-code.patch) has the switches.

| trial | side by side | quiet: the peak; 17,000 | verdict |
| --- | --- | --- | --- |
| The linker puts the 3,900 sampled functions together, with `--symbol-ordering-file`. | 4 to 10% less | 2.85; 1.16 | The hottest 1,600 begin on 397 pages, and not 965. But the list holds hashes that change with the compiler, the profile and the dependencies, so it would go stale unnoticed. |
| The same, by patterns without hashes. | no gain | | Each generic name brings all its instances along, which makes 746 pages. |
| All nodes run at the same addresses, under `setarch -R`. | 10 to 13% less | 2.91; 1.18 | The gain needs nodes that take turns on a core. It would cost every node its random addresses. |
| `opt-level = "s"` | 10 to 13% more | | We had guessed that smaller code would win when cold. |
| The heap is on huge pages, in one or two arenas. | 2 to 4% less | 2.86; 1.15 | Page faults fell from ten a trade to two or fewer. On top of the other changes it gave only 2.87 against 2.89, and at 17,000 a second the p99 was 399 ms against 169 and 262. |
| Sequencers serve readers with no delivery threads. | | 2.77 | The median was 10.6 ms against 9.7 and 10.1, and the p99 was 35. The intake thread then writes too, and it sleeps between bundles. **This is the one to time again,** with a rule that moves readers only under load. |
| Entries are 1.5 ms apart, and not 0.9. | | 2.81 | The median was 11.1 ms. It trades one target for the other. |
| Helpers open only batches of 96, and not 16. | | 1.20 at 17,000 | There was no gain. |
| A node sleeps on the log's socket alone, for up to 8 ms. | | 1.14 against 1.15 at 17,000 | The median rose from 68 to 82 ms. |
| The driver has 8 threads, and not 16. | | 227 µs against 221 at 17,000 | There was no gain. |

Under load, copying takes 6% of a busy participant, allocating 7%, BLAKE3 4% and the directory's rows 4%. We traced the callers of each, and none has over 1%. The same holds for the driver's copying and allocating.

## Offers

Two clusters of a quick build ran `offer_cost` at the same moment, one with offers and one with instructions, both now on the `Exchange` stream.

| | instructions | offers |
| --- | --- | --- |
| CPU in µs, 128 at once | 1,130, 1,176, 967, 1,164, 963, 1,059 | 1,147, 1,173, 1,064, 1,251, 1,012, 1,065 |
| median wait in ms in those runs | 87, 96, 85, 103, 84, 77 | 91, 100, 90, 116, 88, 84 |
| median wait in ms, one at a time | 14.9, 14.7 | 14.5, 14.4 |

So an offer takes 0 to 10% more CPU, and 4% on average. The extra is spread over the store's lookups, decoding and hashing. Since those runs, a book that empties before the next flush leaves no tombstone. That was not timed.
