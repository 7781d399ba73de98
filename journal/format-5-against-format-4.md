# Format 5 against format 4

**Bytes, overload and the instructed path improved. The p99 of the mix did not, and CPU a trade rose a little.**

`72e20d23` and `7f6beacc` ran alternately on a quiet machine of 32 cores, as release builds without link-time optimisation and with 16 code units.
Each ran its own `bench --seconds 20 --contracts 2000000` with a new seed, and no guarantee broke. The host held the processors back most in the first pair.

| options | figure | `72e20d23` | `7f6beacc` |
| --- | --- | --- | --- |
| none | p50, ms | 17.7, 14.0, 13.6 | 12.8, 11.6, 12.4 |
| | p99, ms | 52.3, 32.2, 29.9 | 31.5, 32.0, 34.1 |
| | CPU, ms | 3.05, 2.85, 2.68 | 3.04, 2.94, 2.96 |
| | sequenced, bytes | 4,143, 4,155, 4,149 | 2,695, 2,695, 2,694 |
| | written, KB | 24.2, 24.3, 24.2 | 18.2, 18.2, 18.1 |
| `--blind 1 --settle-within-ms 3000` | p50, ms | 48.7, 44.6, 44.2 | 29.0, 26.7, 26.0 |
| | p99, ms | 79.1, 72.8, 71.4 | 62.8, 44.2, 51.9 |
| | CPU, ms | 3.64, 3.27, 3.19 | 3.85, 3.62, 3.49 |
| | sequenced, bytes | 7,810 each | 4,431, 4,430, 4,433 |
| `--rate 12000` | p99, ms | 3,287, 128, 184 | 111, 87, 93 |
| | CPU, ms | 1.54, 1.41, 1.47 | 1.56, 1.48, 1.47 |
| `--rate 32000` | goodput | 1,106, 2,731, 1,631 | 16,512, 19,903, 17,905 |
| | committed a second | 22,866, 24,979, 24,029 | 23,535, 25,145, 24,949 |

Before any speed work, `5aa63fa6` had taken 2.81, 2.83 and 2.94 ms against 2.90, 2.76 and 2.73, in runs of 15 s. So format 5's fixes cost nothing that shows.

**We expected less CPU,** since [the API's changes](waking-with-cold-caches.md) alone had saved a tenth. Later changes took that back, and we have not found which.
Shorter waits mean smaller batches and more wake-ups, which is a guess. The client's gathering of calls (`96d2f34e`) has never been timed alone, and neither have most of the other changes.
