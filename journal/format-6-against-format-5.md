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
