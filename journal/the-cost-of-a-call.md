# The cost of a call

At 18,000 trades a second, the driver's 0.5 ms a trade is nine of the machine's 32 cores, and the participants' API threads
spent about as much again. The aim for the driver was 0.25 ms.

Every figure here is from a 32-core machine at a load average of 45 to 140, where waits were seconds long and mean nothing. CPU
per trade falls as a machine fills, so **only figures in one row can be compared**: those ran at the same moment, with one seed,
30 participants and for 10 s.

## What a trade asked of the API

A sealed trade is one call. A blind one is an instruction for each side and a coordination, all sent at once. None could go:
each instruction is a different party's word to its own node. But each was a gRPC call, with a token in its headers that HPACK
may not index, two fresh buffers, and several tasks and channels at each end. In a profile, HTTP/2 and the layers around it were
the largest part after the kernel and the allocator, and fed both of those.

## One stream (`5710bda`)

`Exchange` carries those calls on one stream for each connection. The library's methods, its fail-over and its retries did not
change, and the node runs the same function for a call whichever way it came. The same commit lets a client leave the legs and
contracts out of an answer, and has the node verify a token once and not twice. We did not measure those apart.

## A thread for each connection (`841c524`), which lost

We guessed that work stealing was the next cost: one thread reads a socket and wakes another to handle the message. So we gave
the driver twelve single-threaded runtimes, and kept each participant's connection, streams and sends on one.

| the driver's CPU per trade, ms | a call each | one stream | and a thread for each connection |
| --- | --- | --- | --- |
| 1,200/s | 0.34 | 0.24 | |
| 1,200/s | 0.35 | 0.22 | 0.31 |
| 1,200/s | | 0.18 | 0.29 |
| 600/s | 0.39 | 0.31 | 0.46 |

It was worse each time, most of all in the kernel. Our reading is that one runtime polls all sockets in one call and lets one
waking serve many, where twelve each sleep and wake for a message. It also made one thread the ceiling for a busy participant.
We took it out (`9435bf8`). It was never tried on an idle machine. With the one runtime, 4, 8 and 16 threads cost the same (0.31, 0.32, 0.32).

In the first row the participants' API threads fell from 0.67 ms a trade to 0.57, set-up included, and the samples in HTTP/2 and
gRPC by 57%. Most of what is left there is the store, the allocator and the kernel. A longer run, at 3,000/s with 20 participants,
cost the driver 0.17 ms a trade, of which its pacing thread had 5%. The rest was spread evenly over its workers. On a less crowded
machine it was 0.25 ms at 3,000/s, and 0.26 with `--hot 1` at 2,000/s, when the two busiest API threads each spent 45 µs a trade.

## Two more

- **A dead node.** With the busiest node down for a minute, the driver spent 2.5 ms a trade, against 1.1 ms in a run with a
  pause. A refused dial fails at once, so retries hardly shared one. A client now dials a node at most every 10 ms
  (`f022848`). Side by side at 300/s with that fault, a build with it and the later changes here spent 1.2 ms against 2.0.
- **The pacing thread fell seconds behind** while using a fortieth of a core. It woke a worker for each trade, and our guess
  is that the worker then took its core. It now hands over all that is due at once (`21ed17e`). Side by side at 3,000/s, the latest send was 53 ms late against 155, and
  the p99 17 ms against 24. The machine was calmer by then, so that the seconds are gone has **not** been shown.

## Seven million trades

Ten minutes at 12,000/s were **not run**. The first three rows were measured at that size, in a less optimised build, and the
others are twenty times a run of 360,000 trades.

| step | | |
| --- | --- | --- |
| Generating the trace | 23 s, on one thread | 3.0 GB |
| Working out 5.3 million mandates, and 13,120 issues | 2 s | Granting them was not timed. [2.4 million took under 28 s](the-driver.md) |
| Which trades are fundable, and the index of 25 million canaries | 7 s and 15 s of CPU, mostly on one thread | 1.1 GB |
| Checking, searching and writing | 700 s of CPU | The cash issuer's books are one thread's work, of about 30 s |
| `outcomes.jsonl` | | 2.8 GB |

That makes two to three minutes outside the ten. The check, the search and the files used to follow one another, and each
store was searched by one thread. They now run side by side (`12812c3`).

The record grew by about 1.8 KB a trade, and we reckon that most of it was runs of contracts, of 64 bytes each. They are now packed (`d7fdfde`),
without loss. After 200,000 trades, side by side, the driver held 487 MiB against 597. From that we expect about 12 GB when
the ten minutes end, and 20 GB while they are checked. The driver's reads are 40 a second whatever the load, so they do not grow.

## What "normal again" means

A p99 that is back within twice its old value can hide a backlog, as old trades are in earlier windows. After a pause of 10 s,
waits were normal in 250 ms, and the last old trade was over after 3.0 s. So `normal_after_ms` is the later of the two. The
same run showed that none of the blind trades that needed the paused node was turned away, against 91% of the sealed ones. So the
report gives the two apart.
