# A paused node

> This decision has been partly replaced by [held calls](held-calls.md).

A trade that needs a paused node can only time out. It uses up its id, and holds its reservations for 2 s. With the
busiest trader paused for 10 s, 798 of its 2,238 trades ended so, and with the cash issuer paused 2,434 of 3,197.
`2bd6a47` turns such trades away at the door with `NODE_SILENT`, and the client sends them again under the same id.

## Who says that a node is silent

Only the last of these was built. The others lost by argument.

| option | against it |
| --- | --- |
| the submitter's node learns from its own timeouts | it takes 2 s, and a timeout does not say which recipient was missing |
| the mediator sees whose votes are missing | nobody is left to say that the mediators are, and a request for which no vote can be cast would frame a node |
| the leader marks a member that leaves an envelope unread | free when idle, but the first trades always time out, and the mark tells everybody that the member was just sent something |
| the leader sees that the connection is open | a paused process keeps its sockets |
| **each member reports how far it has applied, ten times a second** | an idle member costs something |

One threshold on lag cannot work. An idle member is already up to 135 ms behind (an entry every 50 ms, a heartbeat every
85), its report is up to 100 ms old, and a bulk issue adds 300: over the 500 ms in which a pause must be noticed. So there
are two. The link's task reports even while the core is busy, and 400 ms without a report means paused, killed or cut off.
A report counts only if it is within 1 s of the head, or 0.5 s for a member that is coming back. The leader judges that,
since a member that has just woken would compare itself with the stale news in its socket.

The leader sends who is *present*, as one bit each. So it needs no roster, and a member that was down before it was
elected is missed too. A leader that is new, or was held up for 200 ms, strikes nobody off for 2 s. I first gave the report
a message of its own, and then found `HasRead`, which had arrived meanwhile to pace senders. It now serves both.

The time to retry is drawn from a quarter of the silence so far to all of it, and that is kept between 0.2 and 3 s. So a
false alarm costs 50 to 200 ms, and a long pause's trades come back over 3 s. ([Held calls](held-calls.md) have since changed these times.)

## Figures

One run each of `peak` for 22 s, with one node paused from 5 s to 15 s. Other work kept the load of the 32 cores between
25 and 90, so the counts mean more than the waits. `p004` is the busiest node after the cash issuer's, `p001`. The door
shut when the last trade that timed out was sequenced. "Others" are the fundable trades that do not need the node, and
all of them committed in every run. "Normal" is when, after the waking, the last trade of the pause was final.

| nodes, trades/s | paused | version | need it | timed out | door shut | others' p99, before and during | normal |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 15, 400 | `p004` | `777dc92` | 2,238 | 798 | never | 319, 80 ms | 1.0 s |
| | | `2bd6a47` | 2,242 | 41 | 397 ms | 10, 11 ms | 3.0 s |
| | `p001` | `777dc92` | 3,197 | 2,434 | never | 11, 17 ms | 0.6 s |
| | | `2bd6a47` | 3,197 | 141 | 411 ms | 17, 13 ms | 3.1 s |
| 150, 1,500 | `p004` | `2bd6a47` | 5,224 | 96 | 426 ms | 137, 672 ms | 3.5 s |
| | `p001` | `2bd6a47` | 11,384 | 601 | 437 ms | 79, 548 ms | 5.2 s |
| 150, 4,000 | `p004` | `2bd6a47` | 13,456 | 373, and 1,765 never got in | 456 ms | 1,203, 755 ms | 10.7 s |
| | `p001` | `2bd6a47` | 30,279 | 17,894, and 3,473 never got in | about 1 s | 250, 1,506 ms | 10.9 s |

An almost idle cluster of 150 used 15.3 and 16.2 s of CPU in 9.6 s before, and 17.9 and 17.0 s after: about 1 ms a second
more for each member, on top of 11. I did not run 1,000. A trade costs one bit test for each recipient.

## What it does not do

**At 4,000 trades/s it missed "normal within 5 s".** The machine was saturated before the pause began, so this says
little about a quiet one. But the cause will remain: ten seconds of trades come back in three, on top of the new ones, so
the node that woke needs over four times its usual pace. If it lacks that, it is struck off again only when it is 1.4 s
behind, by when several seconds of work are in the log, and those trades time out. The cure would be to bound what a reader
has unread from all senders together, not only from each. That is not built. Nor could I tell how much of the others' rise
in p99 at 150 nodes was the retries, and how much the neighbours.

For 2 s after a change of leader, trades for a paused node go in and time out as before. A member cannot report for another,
but whatever really puts a node a second behind makes it silent, and only the limit on each sender's unread envelopes
stands against a flood. Every member learns who is silent, which before took it a trade and a timeout.

Three tests sent a trade to a node that was already away. They now pause the sequencers to have it on its way first.
