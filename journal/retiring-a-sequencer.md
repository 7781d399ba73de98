# Retiring a sequencer

## The problem

[The restart rule](restart-rule.md) makes a replica wait for all four others, because the one that it skips may be the only one that knows of a vote which it has forgotten.
So with one of five dead and two restarted in turn, the ledger halted with four running, and nothing could be patched while a site was down.

| option | verdict |
| --- | --- |
| ask three of four | refuted in the model: two leaders in a term |
| skip the rule after a clean stop | argued. A disk can be rolled back to a clean stop, and it does nothing for a crash |
| Raft's change of membership | argued. It needs a leader, and the order is wanted most when there is none. An old disk would also forget the new membership |
| list the dead replica in each node's file | argued. It takes a restart of each, and one that has not been restarted still votes for the replica |
| retire it without an operator, after a timeout | argued. It would spend one of the two disks that may be lost on every partition |
| **an order that every message between replicas carries** | built at `a33aa7b` |

## Why it is safe

A retired replica is treated as one whose disk was wiped and that never comes back, and five survive [two of those](losing-most-disks.md). The difference is that it may
still be running. So the first round of questions also spreads the order, and whoever answers has by then stopped hearing that replica. It has also dropped any vote or
acknowledgement for it that was still waiting for the disk. Without that, a retired leader could commit on a follower's sync that finished after the follower's answer.

Majorities stay three of five. So Raft's configuration never changes, and reinstating is only the next order, after which the replica goes through the rule as if it had started.
Three replicas cannot do this: one retired and one old disk would be a majority, and nobody would know.

## What was checked

```sh
cargo run -p harbourline-models --example explore -- restart --replicas 5 --terms 1 --delayed 0 --recovering 1 --retires
```

No promise is broken in 18,571,548 states, which took 224 s, and the four always elect and commit without the retired one. With `--weakening no-fence`, which skips the
replica but still speaks to it, there are two leaders in a term after 14 steps. That one is a test.

The model has no delayed messages in that run, and no reinstatement. Those are left to 20 storms in the sequencer's own tests, which retire and reinstate replicas that still run, amid lost
disks and late messages. `harbourline simulate` does not draw a retirement.
