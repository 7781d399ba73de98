# A backlog drains in order

**The leader keeps one account of stalls for all of its controllers. While a stall's backlog drains, work that has a settle-by time queues in order, and no pace or level stops it.**

## The problem

On separate machines, any stall of a second was followed by [6 to 8 s of refusals](ten-minutes-and-a-lost-site.md), at half of capacity. Two [replacements](one-window-one-queue-one-cut.md) of the whole control had failed.
So this time we counted which mechanism stops each call.

All runs have 20 participants and six sequencers in three sites, 20 ms apart, with `--counterparty --counterparty-cash --settle-within-ms 3000`. Several clusters ran side by side on 32 cores, each with its driver.
*Lost* trades were funded from the start, and never committed.

The first runs had 16 cores, and 6,000 trades a second with the usual swing. The counterparty, a bank and the leader each paused for 1 s, and the whole log for 2 s. A call counts each time that it is stopped.

| what stopped a call | a quiet host | a starved host, so near capacity |
| --- | --- | --- |
| a call had under 1.5 s left while the node had its own pace | **97,810** | **71,712** |
| the same, under a reader's pace | 0 | **64,995** |
| the ledger's level | 0 | **68,275** |
| a member's level | 555 | 374 |
| a level, because the call was a retry | 3,939 | **60,415** |
| the memory of refusals, after the level had gone | 0 | 2,542 |
| a reader's pace, or the node's own | 1,267 | 18,450 |
| attempts were held back, so every coordination was refused | 2,383 | 2,787 |
| the leader said that the node's work had waited 250 ms | 0 | 3,583 |
| lost, of 105,863 | 2,551 | 28,335 |

**With paces and levels switched off, the starved host lost 2,561,** in a run of its own. So the control cost ten times what the stalls did. The client's throttle repeats only a level's refusals, and was not counted.

- **A backlog is old by its nature,** so the rule on late calls refused just what a stall had held up. A pace also lets new calls go before those that it has stopped, which makes more of them late.
- **A backlog moves.** The counterparty's pause excused its own controller. Its backlog then queued at the issuer and the banks, which had never slowed down, and the ledger's level went to 77% within a second.
- **A new leader excused 2 s,** however long the election had taken.
- **One attempt that was held back for 0.4 s, or 64 for any time, refused all coordinations,** whichever members they needed.

Two leads were wrong. The memory of refusals made 1% of the stops. And a lagging member's allowance for its own notices had been exempted with [8700](bugs/8700-a-reader-that-was-catching-up-got-a-pace.md) already.

## What changed

| part | rule |
| --- | --- |
| one account of stalls | A gap in the log, an election, or a member that does not read on is a stall. A member's counts by its speed against the busiest's. Every controller gets five times that to drain, and at most 10 s. The excuse ends once nothing has queued for 2 s |
| paces | Only a swamped reader's pace stops instructions and attempts, and a reader that is draining is not swamped. The node's own pace stops neither, since its level sees the same queue. The link between paces and levels has gone |
| late calls | The rule holds only for a swamped reader |
| held attempts | They keep out no coordinator that is one of two sides. That one has all legs, and has met every pace itself |

Requests that carry their own timeout are paced as before, and the leader's windows bound a flood as before.
