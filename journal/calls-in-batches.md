# Calls in batches

An exchange keeps its instructions, coordinations and offers in one table, and polls them together over one snapshot.

## The problem

A central counterparty makes two calls for each trade. At `1d234e7d` its API took 81 to 85 µs a trade, more than its core's serial thread, and 20,000 trades a second needed nearly two cores for that alone.
Each call had a task, a timer, a listener under a global lock, and about five snapshots. On a busy node it also crossed to a worker and back. A coordinator's two calls met through two channels.

The roofline is about 5 µs: two small messages decoded, one notice encrypted, two answers and one update encoded.

## The options

| option | finding |
| --- | --- |
| A second, plain path for plain calls, which the core's events answer | The study's trial, with young trades: 29 to 31 µs. It knew no controls, dates, twins or rivals. A call that fell back to the ordinary path forgot that it had been sent, which broke the checker's `NeverSent` |
| The same `async` handlers, polled in one task, with a snapshot pinned to the thread | Not built. A handler that listens after the pin was taken would miss a batch, and nothing in its code would show that |
| **The same steps, taken by a table** | Chosen. Parsing, admission and the command are three functions, which a call that comes alone runs in a row. The table runs each over a batch |

So there is one logic, and the simulator still drives the very commands. No event says that a call was filed: a rival from a twin has the same id and tag, so only the stored terms can say so.

Sealed trades keep a task each. Opening a view costs more than the task, and tasks spread over the workers.

## What followed from one task

| problem | remedy |
| --- | --- |
| The end of a packet can part a coordinator's two calls, which then cost two notices | The last call of a read waits 2 ms for its partner, if this client has ever sent a pair |
| An amendment has a task of its own, which on a worker could start before the table had sent the order before it | It starts at the end of the turn |
| One table can be full while the workers' mean looks idle | An exchange that leaves calls unread for 0.5 s marks the node as saturated |

## What it gained

| µs a trade at the counterparty | before | after |
| --- | --- | --- |
| the connections' thread | 34 | 16 |
| the API's workers | 101 to 107 | 78 |
| both | 135 to 141 | 94 |

That is `bbe22ff3` against `d1f5083f`, in three alternate runs on 32 quiet cores, with `--counterparty --counterparty-cash --settle-within-ms 3000 --sequencers 4 --participants 12 --contracts 200000 --rate 9000 --seconds 20`.
The later build also has the driver's beat of 2 ms and cheaper look-ups, so the table's own gain is smaller. By itself it was run only once, on a starved machine beyond its capacity. There the API fell from 0.60 to about 0.40 of the time of the core's threads.
The study's machine took 83 µs for the old build, so 94 here is about 57 there. **The aim was 55, and then 30.**

## Where the rest is

This is one profile of the API's thread with an early build of young trades, on a starved machine.

| share | work | what would take it away |
| --- | --- | --- |
| about 26% | Finding how a call stands. Each look misses the ordinary table, and decodes the whole young row with its contributions. `check_deadline` does both again | Hand it the record that was just read. Put the party's own record where it can be decoded alone |
| 14% | Decoding and parsing | Each name is parsed, and later looked up by its spelling in three places |
| 10% | Admission's outline and its lock | One outline for a pair |
| 8% | The stream of updates | |
| 6% | Sealing the notice | It is the work itself |
| 6% | HTTP/2, TLS and the socket | |

The last row is why connections were not spread over threads. At 16 µs a trade, their one thread is a third busy at 20,000 trades a second. Several exchanges already run on several workers.

With `--offers`, about a tenth is `describe_offer`, which looks for near misses. Another 3% reads `LIVE_DATES_SINCE` from the disk's tables for each offer, although that row never changes and could be in the `Context`.

## A quiet node's wake-ups

Nothing was gained here. A trace of its system calls shows a lean path: one `epoll_wait`, one read, one write to the leader, one `pwrite` of the `told` file, and one write to the client. There is no hop between threads.

| share of a quiet node, in one profile | |
| --- | --- |
| `epoll_wait` | 9% |
| the two writes | 9% |
| backups and their syncs | 5% |
| the allocator's purging | 3% |
| clients' reads, on a thread of their own | 3% |
| the `told` file | under 3% |

The rest is spread evenly, which suggests cold caches. So only fewer wake-ups can help much. [A trial](calls-in-batches-nap.patch) has the API's thread sleep out a beat before it waits for its sockets, while most wake-ups follow each other within that beat.
That merges the log's, the client's and the leader's wake-ups, whatever the client is.

| 24 participants, 2,000 trades a second, one run each | no nap | 5 ms | 10 ms |
| --- | --- | --- | --- |
| ordinary participants, µs a trade | 913 | 980 | 915 |
| their API threads' wake-ups a trade | 1.13 | 1.21 | 1.04 |

**That decides nothing.** The host took half of the processors, and a starved node batches by itself: each woke only 100 times a second. For random arrivals a nap pays once more than one comes in a beat.
It needs a quiet machine, and nodes that wake 300 times a second or more. If it gains there, use it only while threads wait for processors, since it slows a client that makes one call at a time. The patch applies to `ca125716`.
