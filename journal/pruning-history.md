# Pruning history

> This decision has been partly replaced by [what a trade leaves](what-a-trade-leaves.md).

**Each participant removes what is older than a week, on its own, in the background. Nothing that it removes is ever read by a
vote or a commit, and every outcome stays.** Built in `7e7a6ac`.

## The problem

Updates, undo rows and consumed contracts were kept for ever, memos and all. At 4,000 trades a second that fills any disk.

## Who decides when

These were weighed on paper. Only the last was built.

| option | why not |
| --- | --- |
| The core prunes by the log's time, with the period in the registry | Replicas would stay equal byte for byte. But the core would have to scan, or write an index row for each row, and every bank would keep the same period |
| A compaction filter | Free of tombstones, but the backups' journal would not see it, the simulator's store has none, and whether a contract is consumed is in another row |
| **A sweep of the disk, whose findings the core removes** | Chosen. It gives up "equal offsets mean equal stores", so the simulator now prunes both sides before it compares |

A step looks at about 1,024 rows, and the core takes at most one step with a batch. History up to the horizon never changes,
so an old snapshot will do. Instructions and contributions can be renewed, and the core looks at those again.

The horizon is reckoned from the earlier of the log's time and the node's clock, so that one leader with a wild clock cannot
erase everybody's history. A week covers an application that fails before a long weekend.

## What has to stay

- **Each trade's record**, which now holds the outcome too. A retry gets it, marked `pruned`, and other terms get `ID_CONFLICT`.
- **A hash of each instruction whose trade was decided.** A repeated instruction used to be compared with the legs of the
  update. Our first idea was to shrink the instruction's own row and keep it. But then every sweep would scan all
  instructions ever made, so the hashes have a table of their own.
- **Receipts of mandates.** We meant to prune them. But a change takes effect once "however often it is sent", and a later
  copy may carry any expiry, so there is no time after which a receipt cannot matter.

**One gap stays.** An instruction for a trade that committed *under mandates* gets the outcome while the trade's legs are there to
compare, and `ID_CONFLICT` afterwards. We looked at closing it. A hash for every side of every such trade would be kept for ever, for
the sake of a call that no retry makes, as that trade never had the instruction. Answering "committed" without comparing would tell
a party that legs had settled which had not. What we did find was that the error's advice, to take a new id, could have a client pay
twice. It now says to ask for the outcome first.

Streams have a mark for each party, at the last update that is really gone. With one horizon for the node, following from 0
would have failed on a ledger that had lost nothing.

## Getting the space back

Deleting frees nothing by itself: a quiet node's tombstones stay in its write buffer, and a chain of backups only grows
until it has doubled. So the node compacts the range that held the updates, and begins a new chain once a third of the old
one is gone. A test writes 40 MiB of random memos to each of three nodes, and waits until a store is below half of that, and
all backups together below a third of what they were sent.

**Over a short run, pruning costs space.** `bench --scale 0.05 --contracts 20000 --seed 3 --rate 300 --seconds 25`, once each,
on an overloaded machine, where 6,794 trades committed without and 7,176 with:

| | a week | `--history 3` |
| --- | --- | --- |
| stores | 53 MB | 63 MB |
| backups | 24 MB | 30 MB |

Both held every guarantee. The deletions are writes too, and few nodes, if any, removed enough to compact or to begin a new chain.
Not measured: a long run, in which the disk should level off, or what the sweep costs the busiest node.

## What the tests found

Two seeds in five keep 0.1 or 1.5 s of history. Seeds 1,000 to 3,999 passed, with 153,225 steps that pruned and 1,745 answers
from pruned history. Two bugs were planted. Removing contracts that were consumed after the horizon failed 41 of 400 seeds.
Letting a stream from 0 skip what is gone failed 160, which is every seed that prunes.

## What is left

- A disk still grows by a record for each trade.
- An instruction for a pruned trade that committed under mandates is now a conflict, even with the same legs.
- A compaction cannot be interrupted, so it can delay a node's stop.
- The canary audit searches a pruned store for leaks, but can no longer demand to find that store's own memos.
- The check of the promises runs with a week of history, and so never meets pruning.

## The rules at the edge

A node counts its period back from the slowest of its streams that is making progress, and after a start from an hour before the head, until it has been serving for eight sweeps. A stream that has stalled or ended counts for as long.
So a client loses nothing because its node was away, or its link has put it behind, for up to an hour. That keeps at most an hour more, and not when the disk is full.

The replicas tell each other their periods through the object store, and one that has not reached that since it started removes nothing. Each also keeps them on its disk and in its
backups, so that they outlast the object store.

A sweep has to write before it can delete. So a node keeps a file `data/reserve`, of 1 MiB and a thousandth of its store, and gives that up for a sweep when its disk is full.

If a stream moves to a twin that has pruned what it needs, the Rust library tries for 30 s to get back. An instruction for a pruned trade that committed under mandates gets `ID_CONFLICT`, since its legs can no longer be compared.
