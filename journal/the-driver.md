# The driver

> This decision has been partly replaced by [a driver that streams](a-driver-that-streams.md).

`replay` and `bench` (`d23932d`) give every figure that this project reports, so each doubt about them is a doubt about
all of those. The driver was written against the API's definition before any node ran. All figures here are from a
32-core machine that was shared with several builds and clusters, at a load average of 30 to 100.

It has since been rebuilt to [keep neither its trace nor its record in memory](a-driver-that-streams.md).

## Not flattering the ledger

| question | choice | the other way |
| --- | --- | --- |
| What paces the sends? | A thread of its own | The runtime's timers tick in milliseconds, which is a tenth of a good wait. With the thread, half of the sends began within 0.15 ms at 500 trades/s |
| What if the driver is late? | It counts against the ledger, and is reported as `driver.late_ms` | Counting from the send would hide a queue |
| Who seals? | The driver, always | Plain submission would move that cost to the nodes for some trades only, and most trades do not allow it |
| CPU per which trade? | Both: offered and committed | Per trade offered *falls* in a collapse. It was 4.6 ms at 2,000 trades/s, and 1.8 ms at 12,000, when 3% committed |
| Which holding is hot? | The one that most legs debit | A trace from elsewhere does not say |
| A node dies, or never catches up | A violation, with all files written | "Could not run" would throw away the evidence |

## Faults without a back door

| way to cut a node off | verdict |
| --- | --- |
| Firewall rules or network namespaces | They need root |
| A switch inside the node | Test code in production, and it tests the switch |
| TCP relays that stop forwarding | Chosen. Each node's configuration already says where it dials each sequencer, and there are no other links |

The relays hold bytes back rather than close, so that nodes must find a cut by their own timeouts. They are laid only
for a trace that has a cut. For `rollback`, a node is stopped, copied and started before the clock starts. Freezing it
would have kept its caches warm, but needs proof that every thread has stopped writing.

One figure was wrong at first. `ready_after_ms` asked for a ready health check at an offset beyond the last one known, and
gave 7 ms for three paused sequencers and 20 ms for a whole paused cluster. A woken node repeats what it said before
the pause, which was already beyond that. Now it must also move (`d3188ff`), and in another run the same faults gave 89 ms
and 161 ms.

## A cluster that has been used before

The checker explains every balance from an empty ledger, and an id is taken for ever.

| option | verdict |
| --- | --- |
| Redeem what is there | It destroys somebody's holdings |
| Give the checker opening contracts | It lists up to 50 million, takes them on trust, and needs a second way to start the books |
| Read the history, and check it too | Chosen. Each leg has one issuer, so the issuers' streams add up to each earlier trade exactly once. The checker did not change |

## The canary search could have been blind

The first version searched files as they are, and the store compresses its files. Now each store is also read decompressed,
and the run fails unless every committed canary is found at all of its stakeholders (`74bacbb`).

## What it costs

- Set-up for ten minutes at full size (2.4 million trades, 2.4 million mandates, 50 million contracts, 155 nodes) took
  28 s, generation included. The driver then held 1.6 GB.
- The driver spends 0.7 to 1.1 ms of CPU on a trade at 400 trades/s and above, and 1.3 ms with 150 participants. In a
  profile about half was X25519: the wrapped key for each recipient, in the client library.
- It has **not** been shown to keep time at 12,000 trades/s, a rate that this version of the ledger is far from holding.
  Its sends were then 3.4 s late at p99, and 0.35 s with the nodes at the lowest priority, on a machine with no idle core.
  A run near that rate needs a look at `driver.late_ms`.
- The record takes about 2.5 KB a committed trade, reckoned from its types, or some 17 GB for half an hour at the peak.
  The longest run so far had 120,000 trades. A call in flight costs far more: with 12,000 trades/s piling up, the driver
  reached 3 GB.
