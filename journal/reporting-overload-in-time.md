# Reporting overload in time

> This decision has been partly replaced by the fix of [bug 209](bugs/209-expiry-said-under-overload.md).

**A node reports an overload from its first moment and among its votes, a saturated API counts as one, and the report of a run counts the driver's own lateness apart.**

## The problem

[Under severe overload](instructions-under-overload.md#what-the-full-size-showed), thousands of fundable trades still ended `EXPIRED`. We guessed that calls queued in front of the API's thread.
We ran 20 participants on two or three cores, sorted the expiries by when they were due, and had nodes print when they noticed, sent and read each report. The guess was at best one cause of four.

| where the expiries were | cause | what was done |
| --- | --- | --- |
| the first second or two | The first report was sequenced after their settle-by time. It waited 1.25 s by the node's own offset, which hardly moves while the node falls behind, then queued behind new work or was shed with it. A change of leader began the wait again | It is sent at once, by the log's time, in the votes' lane. The leader says since when there has been overload, and a new leader is not believed about a calm for a second |
| throughout | `GetTrade` said `EXPIRED` of any trade that never reached the log, even where the call itself would have been told of the overload. Found by reading the code | Both now ask the same function. `GetTrade` cannot know what kind of trade it was, so this holds for all kinds |
| the last seconds | The driver was up to 3.7 s late, and sent them to a ledger that was calm by then | They are counted in `fundable_expired_sent_late`, and still in `fundable_expired` |
| not told apart | Calls queue in front of an API, and no other node knows | The node tells the leader when its API thread is 85% busy for half a second, and turns away instructions with less than 1.5 s left |

## Options

| option | | why, or why not |
| --- | --- | --- |
| Time each call's wait for the API thread | argued | The queue is in sockets and in the client, where the node sees no time. The thread's busy time needs nothing from clients |
| Shed all kinds of work when the API is saturated | argued | Calls cost less in larger batches, so a thread can be fully busy and keep up |
| Report sooner, but still only after 1.25 s | built at `41ec32a` | Left 0 to 4,094 expired. The log took up to 1.5 s to sequence even a vote, so the wait still lost the race |
| **Report at once, and withdraw the report after a hiccup** | built at `3c18330` | Chosen. The withdrawal is sent when the log is quick. A hiccup costs two small envelopes for each node |
| Have the leader mark overload in the log itself | argued | It has no race, and is the way to close what is left. It changes the log's entries, the archive and every reader |

## Figures

Fundable trades that expired, with those that the driver sent too late in brackets. These are single runs on a machine at a load of 90 to 240. The first column is a release build. The others are not, and were run before those commits were rebased.

| offered a second, on cores | of | `2f98ea1` | `41ec32a` | `3c18330` |
| --- | --- | --- | --- | --- |
| 3,000 on 2 | 29,317 | 0 | 353 (0) | 0 |
| 4,500 on 3, shared with the driver | 44,042 | 2,827 | 0 | 863 (73) |
| 7,000 on 2 | 68,637 | 1,722 | 4,094 (2,034) and 2,703 (0) | 0 and 150 (0) |
| 12,000 on 2 | 117,271 | 23,764 | 5,628 (3,622) | 2,275 (1,589) and 10,327 (10,065) |

## What is left

It is not zero. At `3c18330` up to 630 trades of the first second expired, at loads of which the ledger settled a twentieth or less. We take those to be the same race, still lost at some nodes.
In the run that shared its cores with the driver, 790 of the last seconds expired though the driver had begun their calls with over a second left. They may have waited in the driver's own client, which was not measured.

Goodput under these loads is near zero, before and after. Nothing here shares capacity out differently.

```sh
taskset -c 0-1 harbourline bench --participants 20 --contracts 20000 --rate 7000 --seconds 10 --blind 1 --settle-within-ms 3000 --seed 7
taskset -a -p -c 2-7 DRIVER_PID   # once the nodes have started
cargo test --workspace --test overload
cargo test --workspace --lib overload
```

## The rule in full

Later fixes have led to this rule for `OVERLOADED_UNTIL_DEADLINE`.
It is said only if overload stood in the way of this very trade:

- the coordinator's node told the sides, in the last 2 s, that it was holding the attempt back;
- the instruction was funded and still queueing for its turn at its own node, and no node that it needs was silent; or
- a node that the trade needs was overloaded at the settle-by time, and the instruction was ready, had had an attempt time out, or had been given during that overload.
  Those nodes are the mediator and the hosts of the party, its counterparties, its issuers and the coordinator. A coordinator also counts the issuers of the sides that have released.

A member is overloaded while it has a pace, is turning work away for overload, or has a saturated API, and for as long afterwards as it is reading but too far behind to be sent work.
One that is down, paused or over its quota is not. The whole ledger is overloaded once a quarter of its members are (at least 3, and 32 are always enough), or while the sequencer has no room for new work.
For 4 s after that, a member also counts as overloaded while 40 instructions a second reach it after their settle-by times, since those are the backlog. That ends 16 s after it has last seen any other sign.
The leader marks an overload in the log at its first sign, again when it has lasted 1.25 s, and then every second. A mark also speaks for the time since the entry before it, however long the log stood still.
A new leader's first entry has a mark for every participant, if the log ends during an overload or members have told any replica of one while they looked for a leader. So it has if a sequencer waited for a processor while the log stood still. An outage alone is no overload. Each node also records there what its own admission control meets. So all replicas agree, and a
node that is starved need get no word in. Signs that are up to 2 s apart belong to one overload. A hiccup, which is shorter than 1.25 s, counts only for what ends within 1.45 s of its first sign. A lasting overload counts for 4 s more, and for up to 16 s after a long one, while those who were turned away come back. The 16 s are from its last sign, however late a new leader marks it.
Only what was in the log before any reader could pass the settle-by time counts, so an instruction that has been shown as expired stays so. An overload begins with its first sign, which takes up to half a second to show ([journal](bugs/209-expiry-said-under-overload.md)).

A trade of any kind that is not in the log by its time is `REFUSED`, in a call and in `GetTrade`. The code is `OVERLOADED_UNTIL_DEADLINE` if the node or the whole ledger was overloaded then, or a pace that had stopped or kept back some of its work still stood.
It is `EXPIRED` otherwise, as when its client sent it late to a ledger that was calm.
