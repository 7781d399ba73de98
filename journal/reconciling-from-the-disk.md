# Reconciling from the disk

**The digests are made from the stored rows, off the core's thread, and remembered by range. Forgetting an eighth of them in each round is the scrub.
A trade pays nothing.** Built in `f0ebc44`.

## The problem

Owner and issuer should compare an incremental digest, and an altered row should raise an alarm. Those pull apart: a digest that each
commit updates says what the rows *should* be, and never looks at them again. And the busiest core has no microsecond to spare.

## Options

These were weighed on paper. Only the last of each table was built.

| the digest | why, or why not |
| --- | --- |
| A running sum of hashes in each holding | A hash for each contract on the core's thread. A payment [does not read the contracts that it takes](dust-as-ranges.md), so each row would also need the sum before it. And a scrub would still be needed |
| The running totals that a holding has already | Free, but blind to any row |
| Read everything in each round | Simple, but 100 million rows each time |
| **Remember the hash of each range of 1,024 places** | A live row never changes, and a payment touches only the first and last range. One mechanism is both the increment and the scrub |

| the exchange | why, or why not |
| --- | --- |
| Everybody cuts at the same offsets | The interval would belong in the registry, and 150 nodes would read their disks at once |
| The owner asks, and the issuer answers | A node that has lost a whole account never asks about it |
| **Each side states, at an offset of its own, and the other compares** | [The queue is its own history](dust-as-ranges.md), so any recent offset will do. There is no state to agree on, and each twin speaks for its own disk |

A statement has one line for each account, and not for each instrument. So a party is shown only its own differences, and none of its
neighbours'. `/healthz` is open to anybody, so it has the alarm without the instrument.

## Numbers

One account of 500,000 contracts on real processes, in a development build on a busy machine, with a round every 5 s. From the owner's
thread, whose peer had two replicas:

| | time | CPU |
| --- | --- | --- |
| the first round | about 30 s, held back by the pace | 0.5 s |
| each later one, with two comparisons | within its 5 s | 0.05 to 0.07 s |

By arithmetic, not measured: at the default of an hour, the scrub of 50 million contracts at both ends is 3,500 rows a second over the whole consortium. A node
with 15 million needs 13 minutes for its first round. A statement is about 30 bytes an account, so 100,000 accounts are 6 MB an hour both ways, which is
half a second of the log at the peak. The first round comes after half an hour at the earliest, so no benchmark so far has met one.

## What the tests found

2,000 seeds that reconcile every 0.15 or 1 s, under all faults and changes of the registry, compared 331,335 accounts without an alarm. Three bugs
were planted, to see that they could have. Of the gate's 120 seeds:

| planted | seeds that failed |
| --- | --- |
| comparing as of an offset that pruning has passed | 4 |
| not waiting for the disk to reach the offset | 30 |
| forgetting the lots that were consumed since | 34 |

The seeds missed a real one: an account that had only ever held lots overflowed a subtraction. The tests on the stage caught it.

**We assumed that a restore cures an altered disk.** The test on real processes wiped the node and expected the alarm to clear, which it did
once. The next time it came back: the node had taken a full backup after the change, and a full backup copies the disk. The test now puts the row back by hand, and
[the page for operators](../docs/integrate/reconciliation.md) says when a restore will not help. Holding back full backups during an alarm would
narrow that gap, but a hostile peer could then hold them back for ever.

## What is left

- No alarm goes off for a peer that has stopped sending statements.
- What two nodes share must fit one envelope, which is about 100,000 accounts.
- An account's lots are read in one step, however many there are.

## The rounds in full

Once in `reconcile_interval_ms`, which is an hour by default, each replica of a participant sends each peer a 16-byte
digest of every account that they share, as of one offset. It goes through the log, encrypted for that peer alone. The
peer works out its own digests as of that offset, and compares. A digest covers the balance, and every live contract and lot.
Beyond 8,192 shared accounts the digests go in pages, each as of an offset of its own.

A round reads only the ranges of 1,024 contracts that have changed since the last, and an eighth of the others. So **an altered row
is found within nine intervals**, or within two if its node has restarted since, plus the time that reading takes: a node spends at
most a quarter of a core on this, on a thread that no trade waits for.

If neither replica of a peer has had all its accounts compared in four of this node's rounds, and at least 15 s, the node raises [`BOOKS_UNCOMPARED`](../docs/operate/runbook.md#books_uncompared).
