# Carrying on past a bad replica, or a bad member

> This decision has been partly replaced by [machines that limp](machines-that-limp.md) and [quotas](quotas.md).

A frozen replica must be left within a second, yet an overloaded machine must not elect and reconnect for ever. No fixed
timeout does both, so both start short and stretch on evidence. Elections take 300-460 ms, stretched by the number of
terms in a row. A member waits 400 ms, doubled each time that every replica in turn has been too slow.

A member has two connections: it submits to the leader, and reads from any replica. A replica that has heard no leader
lately holds a new submitter instead of redirecting it, or it would send it straight back to the frozen one.

Time until every member has read a new submission, in simulated time at `41b30c8`, for three and five replicas alike:

| | leader | follower |
| --- | --- | --- |
| killed | 363 ms | 6 ms |
| frozen | 398 ms | 337 ms |
| cut off from its peers only | 630 ms | 638 ms |

With syncs of 600 ms and messages delayed by up to 400 ms, it still elects and orders.

## One slow disk

I first had a leader step down when its own write took a second. That missed the likelier case: with a leader's disk at
450 ms a sync, a submission took 744 ms although a majority was well. An absolute limit cannot be lowered, or all would
resign on a slow machine. The test is now relative (`c8cbf6a`): a replica whose peers have committed what it has left
unsynced for 300 ms neither leads nor serves readers. The same submissions now take under 20 ms.

## Drawing the restart rule's lines

[The rule](restart-rule.md) needs messages from before an answer not to count, and suggests numbering connections. That
would put part of the safety argument in the shell, out of the simulator's reach, and needs care for each lane. Instead
each Raft message shows a random pass that its receiver issued, and questions and answers renew the passes. It assumes
nothing of the network. The model checks the lines, and not this way of drawing them.

## Floods

Each connection may have 1 MB unsettled in each class, and members take turns by bytes, a common part counting once for
each recipient. Finishes go first, but after 256 KB yield a quarter to Starts, since anybody can call a flood Finishes.
With twenty members flooding either class and syncs of 20 ms, another member's submission is read within 80 ms of
simulated time. There is no rate limit: a member may use all capacity that nobody else wants, and may aim it at one
victim's stream.

## What the tests can catch

The tests of the cores all passed the first time, and so did 2,400 further seeds of random faults, which proved little.
So I planted 14 bugs, one at a time. Eleven were caught: no sync, acknowledging before the sync, no floor, a leader that
does not forget, no tags in snapshots, discarding early, no expiry, the wall clock, starving Starts, pruning regardless
of backups, and an unconfirmed head. **Three were not**: no passes, one round of questions, and voting in the adopted
term. The 40 seeds that the tests run do not line those up. Each now has a scripted test that fails without it (`d97b511`).
