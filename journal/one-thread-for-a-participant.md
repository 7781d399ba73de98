# One thread for a quiet participant

Participants took about 70% of a trade's CPU, in 14 wake-ups a trade. Every wake-up finds cold caches, so the profile is flat, and only their
number matters. Half of them were one thread of a node waking another, or a timer that found nothing to do.

**Decision.** While a node is quiet, its link, core and API share one thread (`5f80920`), and its other threads have no timers (`68bfdaa`). Under load
the core moves to a thread of its own, and a third opens its envelopes (`0ab89c2`). No setting chooses.

Every figure is from one run on a shared 32-core machine at a load average of 35 to 220. Two clusters ran at the same moment, with one seed, so a row
can be compared and its waits mean nothing. Wake-ups are voluntary context switches, from `/proc/PID/task/*/status`, over 8 s.

| 150 participants at 600 trades/s | before | with one thread |
| --- | --- | --- |
| participants' wake-ups a trade | 29.8 | 17.0 |
| participants' CPU a trade, ms | 3.30 | 2.56 |

That run had neither the change to the background threads, nor the timer by which a node notices that it limps, which the older build had. The timer
explains up to 2.5 of the wake-ups. **The peak was not timed on a quiet machine for this entry.** To repeat it, run this with each build at once:

```sh
harbourline bench --seconds 20 --rate 600 --contracts 300000 --seed 1 --dir /dev/shm/NAME
```

## Who may hold up whom

Two threads had kept clients from delaying votes, and the core from delaying answers. That had to survive.

| option | | |
| --- | --- | --- |
| One thread, always | argued | A flood of calls, one large request or a read from a slow disk would make the node silent. The cash issuer needs two threads anyway |
| A work-stealing runtime | [measured earlier](cpu-per-trade.md) | A worker that is woken wakes its sibling |
| Each thread writes to the other's sockets | argued | The core would run clients' tasks, with the same risk and no way back |
| **The loop moves between two threads** | built at `5f80920` | |

The core's loop is a value that either thread can poll (`participant/src/node/placement.rs`). It stays on its own thread while the node catches up, restores or
has much to flush. It also goes there once the two threads together have been busy for 50 ms more than a third of the time, and then stays for six seconds at least.
Waiting for the disk counts as busy. A stuck thread cannot hand anything back, so the core's own thread sleeps on a kernel timer, which the loop keeps putting off
without waking it. The sockets move with the loop, and nothing reconnects.

**What it costs.** A client that blocks the API's thread outright delays the node's votes once, by up to a quarter of a second, where before it could not. The leader takes a node for
silent after 0.4 s. A slow read by the core likewise delays answers once. On a machine that is so starved that a turn waits long for a processor, nodes move apart just when
that is dearest: at a load of 134, a third of these wake-ups were on the core's own thread. Only Linux has the timer, so elsewhere the threads stay apart. Failover did not change.

## The rest of a turn

- **The link is a state machine with one timer** (`stream/src/link/driver.rs`), where it was three tasks, a channel and three timers. A turn reads, applies, and writes its votes and its report together.
- **A connection pulls its streams**, so no task or channel stands between the core and the client's socket. All quiet streams get their heartbeat in one turn that was happening anyway.
- **The loop wakes the flusher, which wakes the merger**: once a second while there are changes, and every five otherwise. A node that needs no hold has no timer for it.
- **A calm node times one sample in five** (`e7f5e50`) for [its limp](machines-that-limp.md#members-that-limp), and all of them after any stall of 5 ms. A node that begins to stall is noticed a few seconds later for it.

At `e640bae`, which also wakes quiet members less often, an idle consortium of 150 used **0.39 of a core**: 0.24 in participants, at 20 wake-ups a second each, and 0.14 in sequencers. That is one
measurement of 10 s after `harbourline up`, at a load of 55. With the driver following 600 streams and making 40 reads and 2 trades a second, it was 0.60. A thousand participants were not run.

## Opening ahead

At 8,000 trades/s among 20 participants, the cash issuer's core spent 10% on opening views, 6% on looking for new ids, and about 10% on notices' envelopes and on what follows from a
view and the registry alone. The rest reads and writes accounts, in the log's order. So one more thread is all that can help, and by about a quarter at most.

It runs ahead within any batch of 24 or more (`participant/src/core/look_ahead.rs`). The core never waits for it, and drops a result if the batch has since changed the registry or that id. The simulator
opens ahead in half of the batches, and tests fail when either check is removed. Sharing a batch out and joining was argued against: the core would wait for a thread that may have no processor.

| the cash issuer replays 12 s of log, µs a trade | the core alone | the core | the opener |
| --- | --- | --- | --- |
| first pair | 58 | 46 | 8 |
| second pair | 56 | 52 | 8 |
| against a build from before the change, at a load of 225 | 50 | 47 | 7 |

That is the threads' CPU time, at a load of 140, where the opener often came too late. In the pairs, "alone" is the same commit with `WORTH_LOOKING_AHEAD` out of reach. The command was
`bench --seconds 12 --rate 2500 --contracts 300000 --participants 6 --replicas 2 --seed 1 --fault 100:kill:p001:12500`. **So the core gains 6 to 20%, and 35,000 trades a second at one node has not been shown.**
It needs 28 µs a trade, which only a cheaper commit can give.

## Wrong guesses

- **That handing updates from the core straight to their streams would pay.** Reading them back from what is staged is 2.0% of a small participant's thread, and a stream that is behind needs that code anyway. It was not built.
- **That huge pages would warm the caches.** With `MALLOC_CONF=thp:always,metadata_thp:always,narenas:1`, side by side, participants took 2.32 ms a trade against 2.36.
- **That a timer which is always put off never wakes anybody.** Tokio wakes at the 64 ms boundary before a timer, and at the old time of one that was reset. So the link's timer is far enough off, and is replaced.

## What is left

A small participant's thread now spends 26% in the core, 14% going to sleep and waking, 21% in its link, and most of the rest on calls and HTTP/2. `h2` flushes after each frame of 256 bytes or more, so an
update and the answer to its call are two writes. An idle node's turn at its backup takes 5.5 ms and 115 wake-ups, most of them hops to a thread for each file operation.
