# Format 6 against format 5

`85bf3a9d` and `b4b0142b` took turns at `bench --seconds 20 --contracts 2000000`, three times each, with new seeds. They ran on one
virtual machine of 32 AMD EPYC cores that did nothing else, and were built with the profile `quick`. Every guarantee held.

| | `85bf3a9d` | `b4b0142b` |
| --- | --- | --- |
| p99, ms | 24.5, 20.0, 20.4 | 22.1, 19.7, 21.4 |
| goodput, of 4,000/s | 3,894, 3,907, 3,930 | 3,914, 3,932, 3,891 |
| CPU for a trade, ms | 2.93, 2.91, 2.92 | 3.04, 2.88, 3.03 |
| bytes sequenced for a trade | 2,702, 2,702, 2,706 | 2,702, 2,702, 2,702 |

The waits are within each other's spread. CPU was 4% higher in two runs of three, mostly at the participants, and 1% lower in the other.
The host also held the processors back most in those two, so three runs do not settle whether the fixes cost that.
No fix was timed alone. This job has no offers, dates or netting, where most of the fixes are.

## With two syncs for each write

`a31811e5` was timed in the same way. Every guarantee held.

| | `85bf3a9d` | `a31811e5` |
| --- | --- | --- |
| p50, ms | 10.9, 9.8, 9.5 | 15.7, 12.3, 13.2 |
| p99, ms | 25.9, 20.6, 19.7 | 31.9, 24.4, 29.3 |
| goodput, of 4,000/s | 3,894, 3,915, 3,907 | 3,921, 3,944, 3,921 |
| CPU for a trade, ms | 3.04, 2.95, 2.88 | 3.02, 2.85, 2.91 |

A trade waits about a third longer. The second sync of bug 3340 is the likely cause, but it was not timed alone.

A netting wave of 3,000 trades settled 89 and 92% of the best value at `2ef4e15d`, against 98% twice at `85bf3a9d`. That machine was very
busy, and the older build differed from itself by up to nine points on smaller waves, so it must be repeated on an idle one:
`bench --participants 6 --contracts 5000 --rate 20 --seconds 40 --wave 15000:3000:22000 --netting --seed 7`.
Repeated once, on a machine that was busy too, it settled 98.5% with format 6 and 98.9% with format 5.

## At `bc1ffb3a`

It was timed in the same way. Every guarantee held.

| | `85bf3a9d` | `bc1ffb3a` |
| --- | --- | --- |
| p50, ms | 11.0, 10.4, 10.1 | 14.7, 13.5, 13.3 |
| p99, ms | 27.8, 22.3, 22.1 | 39.0, 27.3, 26.8 |
| goodput, of 4,000/s | 3,905, 3,919, 3,937 | 3,907, 3,914, 3,910 |
| CPU for a trade, ms | 3.03, 3.08, 3.00 | 3.11, 3.05, 2.98 |

## A netting wave, at `d7d9b03d`

`bench --netting --contracts 1000000 --rate 1000 --seconds 75 --wave 35000:100000 --seed 7` was timed in the same way. Every guarantee held.

| | `85bf3a9d` | `d7d9b03d` |
| --- | --- | --- |
| share of the best value that settled within 60 s, % | 98.48, 98.44, 98.36 | 98.45, 98.46, 98.49 |
| the wave's last trade, s | 56.8, 58.5, 53.7 | 45.2, 45.3, 45.2 |
| p50 of fundable trades, ms | 8.3, 8.3, 9.2 | 10.8, 10.5, 11.9 |
| their p99, ms | 88.8, 77.7, 83.2 | 85.1, 90.9, 91.2 |
| CPU for a trade, ms | 4.11, 4.03, 4.31 | 4.45, 4.39, 4.74 |
| written to disk for a trade, KB | 27.8, 28.0, 27.9 | 33.2, 33.2, 32.9 |
| left on disk for a trade, KB | 9.5, 10.2, 10.1 | 13.1, 12.7, 13.3 |

As much value settles. It costs 9% more CPU and 19% more writing, and leaves about 30% more on disk. No fix was timed alone.
