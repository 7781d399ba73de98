# Format 5 against format 4

**Bytes, overload and waits improved, and CPU a trade rose.** [The last runs](#at-the-end) are of the finished code.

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

## After speculation and the leader's threads

`72e20d23` and `ec3d3ae5` ran in the same way. **The host was not quiet.** The new build's processors waited for it for 496, 16 and 126 s in its three runs, and the old one's for 157, 53 and 98 s in runs a third as long.
So the second column of the new build is the best guide, and the old build's p99 is about twice its usual.

| options | figure | `72e20d23` | `ec3d3ae5` |
| --- | --- | --- | --- |
| none | p50, ms | 17.2, 24.6, 15.5 | 17.4, 9.6, 18.6 |
| | p99, ms | 106, 69, 63 | 47, 20, 46 |
| | CPU, ms | 2.86, 2.94, 2.88 | 3.20, 2.98, 3.03 |
| | sequenced, bytes | 4,150, 4,140, 4,150 | 2,687, 2,705, 2,685 |
| | written, KB | 24.1, 24.3, 24.3 | 17.9, 18.4, 18.1 |
| `--blind 1 --settle-within-ms 3000` | p50, ms | 75.5, 44.2, 73.2 | 39.1, 17.5, 27.9 |
| | p99, ms | 131, 80, 137 | 314, 39, 58 |
| | CPU, ms | 3.49, 3.14, 3.58 | 3.64, 3.81, 3.99 |
| | sequenced, bytes | 7,796, 7,809, 7,804 | 4,310, 4,332, 4,317 |
| a counterparty at 10,000/s, for 15 s | goodput | | 7,433, 9,846, 9,654 |
| | p99, ms | | infinite, 157, 847 |
| | its deliveries' p99, ms | | infinite, 293, 1,074 |
| `--rate 20000`, for 12 s | goodput | | 6,147, 18,347, 14,794 |
| | p99, ms | | infinite, 3,880, 14,350 |
| `--rate 32000`, for 12 s | goodput | | 9,172, 13,216, 6,440 |
| | committed a second | | 21,324, 23,933, 21,982 |

**Goodput under overload is lower than at `7f6beacc`.** The two were not timed alternately. These runs were shorter, so the first seconds weigh more, but the new rules of admission may also cost something.

### The probe of the API's queue is taken out

On a host that was quiet, `--rate 32000 --seconds 20` ran alternately at `cb8dc37e`, with and without the probe of `b06ddcc3`.

| | goodput |
| --- | --- |
| with the probe | 3,710, 7,020, 10,282 |
| without it | 9,093, 11,854, 10,479 |

It lost every pair, so it is gone. What that costs an overloaded counterparty, for which it was built, is not measured. **The rest of the fall from 16,500 to 19,900 is unexplained.**
The suspects are the held calls (`83867855`), the other rules for a counterparty (`9ddc13a4`), and the further threads on a full machine (`acf0d6dc`, `9051deaa`).
It was later traced to `acf0d6dc`: [bug 1430](bugs/1430-the-intake-thread-slept-on-unread-sockets.md).

One cause of that fall was [bug 1430](bugs/1430-the-intake-thread-slept-on-unread-sockets.md).

## At the end

`56fc5dc7` ran in the same way, alternately with `72e20d23` and the first version, `9cc4477`. No later commit touches a trade's path. Every run ended with no broken guarantee.
The host held the processors back for 416, 214 and 20 s during the old builds' turns, and for 272, 106 and 52 s during the new one's. Each turn took about 195 s, so the third is the best guide.

| options | figure | `9cc4477` | `72e20d23` | `56fc5dc7` |
| --- | --- | --- | --- | --- |
| none | goodput | 218, 296, 403 | 3,930, 3,906, 3,930 | 3,926, 3,903, 3,919 |
| | p50, ms | infinite | 27.9, 16.0, 13.0 | 20.4, 11.2, 10.2 |
| | p99, ms | infinite | 81.7, 38.2, 28.1 | 62.0, 24.8, 22.9 |
| | CPU, ms | 5.19, 5.07, 5.33 | 3.00, 2.92, 2.58 | 3.03, 3.01, 2.98 |
| | sequenced, bytes | 3,236, 3,253, 3,273 | 4,139, 4,151, 4,152 | 2,680, 2,697, 2,702 |
| | written, KB | | 24.1, 24.2, 24.1 | 18.1, 18.2, 18.4 |
| `--blind 1 --settle-within-ms 3000` | p50, ms | | 55.7, 48.8, 44.4 | 31.3, 21.8, 19.9 |
| | p99, ms | | 97.1, 79.5, 76.4 | 83.1, 44.2, 40.2 |
| | CPU, ms | | 3.44, 3.43, 3.39 | 3.74, 3.84, 3.84 |
| | sequenced, bytes | | 7,808, 7,815, 7,809 | 4,317, 4,327, 4,329 |
| `--rate 12000` | p99, ms | | 8,440, 800, 121 | 225, 108, 121 |
| | CPU, ms | | 1.46, 1.46, 1.41 | 1.44, 1.51, 1.51 |
| `--rate 32000` | goodput | | 2,054, 661, 2,651 | 11,361, 11,522, 18,616 |
| | committed a second | | 19,659, 21,235, 25,071 | 20,183, 19,721, 24,127 |

Each of the new build's turns had one more run, in this order.

- `--rate 16000` had a p99 of 313 ms, and all within 1 s.
- `--rate 64000 --seconds 12` had a goodput of 1,410. The driver shares the machine, and nobody traced how much of that collapse is its own lateness.
- `--burst 2000:40000/s:10000` drained after 24.8 s, and 53,796 trades were refused as overloaded, of the burst's 450,414.

**CPU a trade is 1 to 16% higher than at the start, where the target was half.** The gains of [direct calls](direct-calls-and-cold-code.md) and the other late changes, 6% in single runs, do not show here.

Three more trials ran at `1c883ba4`, once each.

- **A counterparty at 10,000 a second did not hold for ten minutes.** The median was 70 ms and goodput 9,585, but 70,547 of six million trades were refused as overloaded. No funded one expired. The host held the processors back for 504 s.
- **`bench --netting --contracts 1000000 --rate 1000 --seconds 190 --wave 130000:1000000` exited with 1,** which is its code for a broken guarantee. I had kept neither its violations nor its seed, so repeat this run first.
  It settled 97.9% of the best value within 60 s, with a p99 of 396 ms over the whole run. The last settled after 59.9 s, and 2,315 trades ended as `OVERLOADED_UNTIL_DEADLINE`.
- Two ISO 20022 gateways each confirmed 1,990 of 2,000 a second, with a p99 of 560 ms.
