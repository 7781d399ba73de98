# Trades that fall due together are paced by the ledger's own delay

**The problem.** 200,000 funded trades that fall due at one instant, on top of the peak, should be final within 20 s while other trades keep a p99 of 250 ms.
**That is not met.** They take 27 s, and the others have a p99 of 208 ms meanwhile.

At their date each side's node releases its legs, a window of turns at a time. That window was made for trades of which one side was short, so that a turn led straight to an attempt.
Here all of a trade's sides wait, each in its own order. Most turns lead to nothing yet, and the time until an outcome mostly measures the other nodes' waitlists.

## What was measured

Each row is one run of `bench --seconds 80 --contracts 2000000 --due 55000:200000` with a new seed, in a `quick` build on a quiet machine of 32 cores, on top of `15b7e1e2`.
The 155 nodes and the driver shared that machine. All 200,000 committed in every run, and the checker found nothing. Single runs do not show the spread.

| pacing | the last is final | the median | others' p50 | others' p99 |
| --- | --- | --- | --- | --- |
| as it was: a turn must end within 120 ms | 31.1 s | 17.5 s | 77 ms | 163 ms |
| by the ledger's delay, within 45 ms, and a turn that is ahead adds 0.25 | 32.0 s | 18.6 s | 53 ms | 103 ms |
| **within 80 ms, and it adds 0.5 (chosen)** | 27.1 s | 13.3 s | 92 ms | 208 ms |
| within 140 ms, and it adds 0.5 | 25.8 s | 12.5 s | 146 ms | 367 ms |

The delay is that of the node's latest release plus that of its latest attempt. A dated turn whose release has come back, and that has had no attempt, is *ahead* of the other sides, and widens the window quickly.
The commits of all trades passed 9,000 a second in the third second, where they had needed six. They then level off at 14,000 to 15,000 a second, and a longer delay buys little more.
The last third runs at about 10,000 a second. That is probably the busiest nodes finishing alone, but it was not profiled.

## What failed

- My first version widened the window quickly after any turn without an outcome. An existing test caught that funds which free many undated instructions then bring a flood, so only dated turns do it.
- On four cores of a busy machine, `--scale 0.1` with 20,000 trades took 44 s under the old pacing, and the others' p99 was 7.2 s. The peak alone used a third of those cores, and other work took much of the rest.
  It showed that turns without an outcome widened the window however slow the ledger was. They now narrow it if the delay is long. That run was not repeated.

## What would close the gap (argued)

- **Release ahead of the date.** A trade has three to eight releases, and all of them now fall into the drain. The vote already makes an early release safe. But the order of priorities is the order of releases,
  so a node could do it only while the account covers all of its dated needs, and would have to take releases back when it no longer does.
- **One order at all nodes.** Trades would then complete from the first turn on. An unspecified priority goes by size, which differs between the sides, so that would take a second index.
