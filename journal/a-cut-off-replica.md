# A replica that is cut off

## The problem

On separate machines a site that was lost cost 2 s. The same site, cut off from the other two but not from its clients, stopped most trades for as long as the
cut lasted. The bugs are [10205](bugs/10205-a-cut-off-replica-passed-on-what-it-had-last-heard.md) and [10900](bugs/10900-clients-went-back-to-a-cut-off-replica.md).
A lost replica is silent, and every client knows what to do about that. A cut-off one answers at once, and is nearer than its twin.

## Who decides that it is cut off

The node cannot tell. For the first second or two a cut looks just like an election, in which its twin is no better off. A client can, since it sees both.
These options were argued, and only the last was built.

| option | what speaks against it |
| --- | --- |
| End every call once the node's health says that it has no sequencer, after 0.6 s | Each failover would become an error at every client, and all open calls would be repeated at a twin that refuses too |
| The same, only if the member has a twin | The same for the members that matter most. When the leader's site is lost, they would also dial their dead twin between tries |
| Refuse all reads while out of touch | In a halt of the whole log nobody could read a balance, which is when operators need to |
| **The node stops saying what it cannot know after 0.75 s, and ends its calls after 2 s. The client compares replicas, and moves sooner** | A program without a library waits 2 s |

What the node stops saying were errors already, so that step costs no call that would have succeeded.

## When a client repeats its open calls

| option | what speaks against it |
| --- | --- |
| Whenever it leaves a replica, as Java does | The Rust client carries thousands of open calls. Under overload, each move would hand them all to the twin, and make that the slower one |
| When the replica is far behind its twin | A busy replica is, and still answers its calls |
| When its offset has stood for some time, and the twin's is ahead | After an election both have stood, and one hears of its end first |
| **When it has been much the slower for 0.5 s, and its offset has not moved in that time** | |

The Rust library acts on that only if the replica answers its probes. They share a connection with its calls and can queue behind them, and its pings find a
dead replica in 1.5 s. Python and Java have no such pings, so for them no answer counts as standing still.

It breaks the socket, and does not signal each call. Calls, exchanges, bulk calls and streams all have their way on from a broken connection, and the node drops what they had open.

A probe could have gone by `now - offset`. On a quiet node that is anything up to 200 ms, which would swamp the margin of 10 ms. So the node adds to `lag_ms` only what exceeds 250 ms.

## What the scripts gave

Three runs of each, with the development build on a busy machine. With the site cut off, no funded trade with 3 s to settle expired, where about 255 had.
A hold through the command line took 0.6 to 0.8 s, and the latest commit reached a hedged stream after 0.24 to 0.41 s. With the site lost, Python's hold took 0.9 to 1.1 s, where it had taken 10 s.

Nothing was run on separate machines, or above 250 trades a second. The simulator's nodes do not ask the test of touch yet, so their calls still end only after 3 s of standstill.
