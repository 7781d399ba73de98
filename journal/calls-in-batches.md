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
