# Where a wave strands value

**The problem.** With [netting](searching-for-batches.md), a wave of 200,000 settled 94.6 to 95.3% of its best value, against 97%. Other trades had a p99 of 262 to 379 ms, against 250. A million had never been run.

## How I knew where it was

I sorted the unsettled trades of a real run by their [drop](a-wave-with-a-known-optimum.md), by what they lacked and by their buyers. The rules themselves know nothing of drops.
The run had 60,000 trades among 120 dealers, and settled 95.1%.

| points lost | to |
| --- | --- |
| 2.6 | trades within a tier, which need cash only to circulate. Of that, 1.6 was at the smaller half of the dealers |
| 1.0 | rivals that settled, and that no party can tell from its own legs |
| 1.3 | the rest, which is cash that was left at the wrong dealers as a result |

So the search was not the trouble. A small dealer made its few useful payments at once, stopped saving 3 s later, and paid all of its cash away while the busy dealers had yet to reach its trades.

## The model

A third throwaway model, outside the repository, copies the waitlists, the saving and the search in steps of 50 ms. It has 150 nodes, 10,000 trades a second in all, and a generator of its own.
Each figure is one run, with another seed for each column. Changes of 0.3 points are noise.

| rule | as `--wave` | a slow search | no tiers, funded exactly net | dealers nearly alike | four times the rings | 20,000 trades |
| --- | --- | --- | --- | --- | --- | --- |
| as it was | 97.4 | 97.0 | 96.6 | 95.8 | 95.4 | 96.2 |
| without earmarks for batches | 96.8 | 97.2 | 97.3 | 95.8 | 95.4 | 96.5 |
| as it was, but saving for up to 35 s, not 15 | 98.1 | 97.8 | 97.8 | 97.0 | 97.8 | 96.2 |
| that, and always for the whole 35 s | 98.2 | 98.0 | 99.8 | 96.9 | 98.3 | 96.6 |
| **up to 35 s, no earmarks, any settlement prolongs it, and the largest goes first** | **98.4** | **98.2** | **99.9** | **97.1** | **98.3** | **96.6** |
| much the same, but keeping back only half of the peak balance | 97.1 | 97.3 | 97.2 | 97.2 | 96.4 | 90.7 |
| or a share that falls with the open useful payments | 96.0 | 95.9 | 95.6 | 96.5 | 95.7 | 88.5 |

Nothing was gained by preferring links of equal quantity, by suggesting only shortfalls of securities, or by forgetting who has paid in. Half the suggestions lost 0.2 to 0.7 points, and none at all lost 3.8.
The slowdown of the search cost under 0.2, so my guess that it mattered was wrong. The model flatters the old rule by two points, and I did not find out why.
**A thin wave stays near the bar or under it.** With 30 trades for each dealer there is little to link.

## The other trades' tail

Turns are paced by the ledger's delay, but they keep up with new instructions however slow it is. Any attempt that needed no turn counted as a new instruction, and so did every delivery of the wave.
So a wave widened its own window. One that allows netting now counts only for its first 3 s. I found this by reading. It was timed only together with a fix of the sequencer's intake and a new controller for the [admission levels](admission-levels.md), which probably gained more.

## On a quiet machine

All 155 nodes and the driver shared 32 cores, in a `quick` build. Each row is one run of `bench --netting --contracts 1000000` with a new seed, and the checker found nothing in any.
The p99 is that of the other trades from the funding to the wave's last commit. In all of them an account saved for 35 s at most, and not within 25 s of a deadline.

| build | `--wave` | others a second | delay aimed at | within 60 s | others' p99 | audit |
| --- | --- | --- | --- | --- | --- | --- |
| the new saving alone | `35000:200000:55000` | 4,000 | 80 ms | 97.4% | 10.5 s | |
| | the same | 4,000 | 45 ms | 97.7% | 630 ms | |
| | `145000:1000000` | 2,000 | 80 ms | 89.0% | 30,000 refused | no leak |
| with those three changes | `40000:200000` | 4,000 | **80 ms** | **97.5%** | **188 ms** | |
| | the same | 4,000 | 50 ms | 97.9% | 139 ms | no leak |
| | `130000:1000000` | 1,000 | **80 ms** | **96.7%** | **194 ms** | |

The delay stays at 80 ms, since a million needs the throughput. The worst single second had a p99 of 242 ms in the fourth run, and of 327 ms in the last.
On a few busy cores, waves of 40,000 to 120,000 settled 97.9, 98.4, 98.4 and 96.5%. The last was starved of processors, and open for only 45 s.

## What limits a million

It settled 694,000 trades at about 16,000 a second, and was done after 45 s. The agent's busiest thread was under 40% busy for most of that, and its node took 534 MiB.
But the busiest dealers' nodes see the longest delays, so **the pacing of turns served them last**. The five after the first settled about 950 trades a second for 30 s, and 8,700 once the others were done.
By then their saving was over, and 1.3 points were stranded among them.

With such starved nodes, the model settles 96.2 and 96.8% at 16,000 and 18,000 trades a second. Saving for 40 s gives 96.9 and 97.3, and 45 s gives 97.3 and 97.6.
So an account now saves for 45 s at most, and until 15 s before a deadline. **That has not been run at full size.** Its price is that a funded trade can wait for longer, and a point or two on a ledger that is too slow to finish anyway.
Beside 4,000 other trades a second this machine has too few processors, by the model: 10,000 a second give about 90%. Sharing turns out by backlog gained 2.5 points there, and was not built.

When the 306,000 that were left expired at one instant, other trades waited for up to 4.8 s. Expiries are spread at 50,000 a second at each node, which is too fast where all nodes share one machine.

## Netted offers in the simulator

Seeds from 76000000000 draw offers that allow netting, and rings of them. Of the first 2,148, five failed. Two found faults in the fix of [1520](bugs/1520-an-undecided-batch-held-up-gross-trades.md).
In 76000001266 an instruction of high priority waited for a lot, and named the wrong obstacle, which is [1525](bugs/1525-a-blocked-high-priority-named-the-wrong-obstacle.md).
In 76000002344 and 76000002476 the witness expected a mandate that had rightly been revoked again after a disaster, which is [1526](bugs/1526-the-model-forgot-lost-revocations.md).
All three ran on the code just before `718a3a8e` was rebased, and other changes of timing have since made them pass, which fixes nothing. 200 further seeds passed once rings also allowed parts.
