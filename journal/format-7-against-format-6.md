# Format 7 against format 6

The fixes of format 7 cost the main job about 1 ms at the median and 2% of its CPU.

`1d234e7d` and `ed546da3` took turns at `bench --sequencers 4 --seconds 20 --contracts 2000000`, three times each, with new seeds. They ran on one
virtual machine of 32 AMD EPYC cores that did nothing else, and were built with the profile `quick`. Every guarantee held.

| | `1d234e7d` | `ed546da3` |
| --- | --- | --- |
| p50, ms | 15.6, 15.4, 14.9 | 16.1, 16.4, 16.6 |
| p99, ms | 34.4, 30.7, 29.9 | 32.6, 34.6, 34.6 |
| the longest wait, ms | 51, 53, 48 | 75, 70, 52 |
| goodput, of 4,000/s | 3,932, 3,940, 3,935 | 3,944, 3,945, 3,910 |
| CPU for a trade, ms | 3.10, 3.11, 3.05 | 3.17, 3.15, 3.16 |
| bytes sequenced for a trade | 2,689, 2,691, 2,694 | 2,721, 2,722, 2,723 |

[Writing the position before telling](syncing-before-telling.md), timed alone, cost 1.7 ms at the median and 3% of the CPU, so it explains about all of this.
[Keeping the rows that a flush replaces](rewinding-a-stranded-node.md) came later, and was timed alone too. No other cause was.

This job has no offers, dates, priorities or netting, where most of the fixes are, and only a quarter of its trades are instructed.

## Through one counterparty

`675e7b18` was timed in the same way, with `--counterparty --counterparty-cash --settle-within-ms 3000 --rate 4000` added. Every guarantee held.

| | `1d234e7d` | `675e7b18` |
| --- | --- | --- |
| p50, ms | 23.5, 23.4, 25.7 | 27.7, 32.2, 30.3 |
| p99, ms | 59.9, 42.0, 53.1 | 65.5, 63.9, 62.2 |
| CPU for a trade, ms | 2.90, 2.96, 2.96 | 3.05, 3.14, 3.07 |

The wait is about a fifth longer, and the CPU 4% higher. Which fix costs that is not known, and no higher rate was tried.
