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
