# What the fixes of format 8 cost

All fixes up to `0f843034` were timed together against `1ef33cd4`, alternately, on an idle machine of 32 cores, with `bench --sequencers 4 --contracts 2000000` in the profile `quick`. Each cell has three runs. No guarantee broke.
The host held the processors back in the first run of `1ef33cd4`, and in the first and third of `0f843034`, so the second pair is the cleanest.

| `--seconds 10` | median, ms | 99th percentile, ms | processor time for a trade, ms |
| --- | --- | --- | --- |
| `1ef33cd4` | 19.7, 19.7, 19.8 | 43, 37, 41 | 3.38, 3.46, 3.38 |
| `0f843034` | 37.9, 37.3, 39.5 | 75, 70, 89 | 3.44, 3.42, 3.41 |

| `--counterparty --counterparty-cash --settle-within-ms 3000 --rate 12000 --seconds 15` | goodput a second | median, ms | 99th percentile, ms | processor time for a trade, ms |
| --- | --- | --- | --- | --- |
| `1ef33cd4` | 8,766, 11,755, 11,748 | 228, 82, 79 | infinite, 183, 147 | 1.52, 1.55, 1.55 |
| `0f843034` | 11,744, 11,743, 11,644 | 171, 118, 198 | 318, 239, 447 | 1.59, 1.64, 1.58 |

**The main job's wait has nearly doubled, for the same processor time.** [Syncing before every answer](syncing-before-telling.md#syncing-first-after-all) was timed by itself, on another host, and added 11 to 15 ms of these 18. All 150 members and the sequencers share one disk here.
An instructed trade takes 2 to 6% more processor time. That was not traced to a fix. The likeliest is the claim that [a matched side now writes](bugs/10001-a-low-purchase-took-a-normal-ones-cash-after-a-part.md).

No other fix was timed by itself, and nothing ran on separate machines or with 50 million contracts. The first version, `9cc4477`, [settled 220 to 400 a second](figures-of-earlier-builds.md) of the main job's 4,000, and was not run again.
