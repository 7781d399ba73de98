# Twins that cost no capacity

**Decision:** the leader makes the quicker of a member's replicas its *primary*, and only that one sends attempts, releases and allegements. The other is a *standby*, which sends what is 400 ms overdue.
The queues of a replica that is well behind its twin raise no level. Both replicas still vote and take calls. No stored form changed.

## The problem, and how we knew

[On separate machines](three-sites-on-machines.md#ten-minutes), 21% of 6,000 trades a second were refused, although one of the counterparty's twins never lagged by more than 0.1 s. Reading the code gave a loop.

1. The leader judged a member's stream by its furthest replica, but took the member's own waits from whichever had reported last. So the slow twin's scheduler and API raised the member's level.
2. Every refusal for overload moved the client to the other replica, with all of its calls, and was tried there too. So a level kept sending work to the slow twin. In a run on one machine, each twin refused about as many calls, 30,456 and 33,345.
3. Both twins sent every attempt. The leader charges a sender's windows before it looks at the tag, so the copies used those up too.
4. Each twin gave turns by itself, from batches that ended at other offsets. So they offered the same funds to different deliveries, and one attempt aborted as `POSTPONED`.

## The options

| option | verdict |
| --- | --- |
| Share the attempts by a hash of the trade (argued). | Attempts are about 24 of a node's 380 µs a trade, and none of that is on the thread that fills first. A waitlist's turns must come from one place, and a delivery may need several accounts. |
| The twins elect one through the log (argued). | It needs heartbeats in the log, and a twin that lags reads them late. The leader already hears from both, many times a second. |
| The first replica is always the primary (argued). | It may be the slow one. |
| A standby runs no scheduler (argued). | It would have to rescan its store at a takeover. Its API would also not know [which funds are earmarked](bugs/1440-small-deliveries-starved-a-large-one.md). |
| **The leader chooses, and a standby takes its looks late** (built). | This is a hedged request. A role is only advice, and tags still let one copy in, so no promise rests on it. |

## The rules

| who | rule |
| --- | --- |
| the leader | A standby takes over when the primary's smoothed lag exceeds its own by a quarter and 15 ms. A primary that is silent for longer than two of the standby's gaps between reports has that time added. One whose connection closes is replaced at once. |
| | A replica that lags by 50 ms more than the primary is behind, and what it says of its queues is dropped. |
| | A sender may be 512 envelopes ahead of the others at a reader, *besides what is on its way*. That limit had held a default quota to 6,000 trades a second across sites. From a standing start the window takes about 2 s to open. |
| a standby | It keeps every appointment and gives every turn, so at a takeover it sends all that is open with its next batch. Somebody who has the member's certificate and poses as the quicker twin can delay each step by 400 ms, and no more. |
| any scheduler | A turn whose attempt has gone out keeps its funds for up to 3 s. They used to be offered again after 250 ms, which near capacity made 1% of attempts abort even without a twin. |
| the Rust client | A refusal by a level is final. Another overload is tried at the twin, but moves no other call. Two probes in a row that take 50 ms more than twice the twin's move it, and its streams follow at once. |

In simulated time, a standby has taken over within 80 ms of its primary's freezing at 5,000 envelopes a second, and within 400 ms when the member is idle.
