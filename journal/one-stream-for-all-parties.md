# One stream for all of a node's parties

A client had one stream for each party. Each cost a place among the node's 32,768, a task at both ends, two reads of the store and a frame
twice a second, whether or not the party traded. So a custodian with 100,000 parties could not follow them at all, and the driver's 600 streams
sent 1,200 empty batches a second.

**Decision.** `FollowAllUpdates` merges the streams of every party that a token may read (`cac52616`). The stream of one party is now the same code with one party.

## Finding the parties that have news

The store keeps updates by party and then by offset, so nothing in it says who has news after an offset.

| option | | |
| --- | --- | --- |
| A stored index by offset | argued | It adds a row to each update on the serial thread, and history from format 4 would lack it. Pruning would need a second mark. |
| A ring of recently touched parties, shared by all streams | argued | A slow reader falls off it just when the node is busiest, and every stream would wake for every batch. |
| **A set of touched parties for each stream, and one look at every party when it opens** | built | It is bounded by the number of parties, and counts against the caller's `unsent_bytes`. |

The core stages a batch before it says what that touched, so a snapshot can be ahead of the set. A stream therefore goes no further than the last batch that has been announced.
Before, a topic that the core forgot to touch was covered up by the next heartbeat. Now it would lose an update, so the simulator compares the merged stream with each party's own after every batch (`499b4feb`).
A store that is opened again may have been restored from a twin's backup, past batches that nobody announced. The stream then looks at every party again.

## Catching up

To read a full page of each party and keep the earliest entries would read a history of 1,000 equally busy parties about 500 times over. So each party has a mark, up to which it is known to have nothing,
and a batch reads only a window of the log. The window is half as long again as what last filled a batch, and doubles otherwise.

**A trap.** A window ends at an offset that no batch of the log need have had. That could lie in an abandoned range, from which a client may not resume. Such an end is moved to the end of the range.

## What it gains

These are single runs of `bench --participants 8 --rate 100 --seconds 10 --parties N`, on four cores of a very busy machine. The figures are microseconds of CPU a trade.

| parties | | six ordinary nodes' main threads | the driver |
| --- | --- | --- | --- |
| 8,000 | a stream for each | 3,180 | 2,500 |
| 8,000 | one for each node | 2,720 | 1,430 |
| 32 | one for each node | 3,780 | 1,250 |
| 100,000 | one for each node | 3,780 | 3,530 |

The last two rows had ten times the contracts, and the builds of the first two differ in other changes too. The driver's extra cost at 100,000 parties was not traced, and nor was that run's p99 of 561 ms.

At the peak, with four parties a node, we expect little of it by itself, since most trades concern one party of a node. [An API on several threads](an-api-on-several-threads.md) has the figures with the other changes.
