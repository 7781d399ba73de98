# What an allegement costs

**An instruction without a settle-by time is alleged only after 2 s, and a member's unanswered allegements may take 4 MiB of a node.**

## When to tell the counterparty

A quarter of the workload's trades are instructed, and all their sides instruct within milliseconds. Telling them is pure cost.
We built both, and ran `bench --scale 0.1 --contracts 100000 --seconds 15 --seed 3` on a machine with a load of 50 to 65 on 32 cores.
Bytes fall as waits grow, because more votes share an envelope, so each figure has its run's median wait.

| | sequenced bytes a trade (median wait) |
| --- | --- |
| before allegements | 3,282 (10 ms), 3,219 (52 ms) |
| **after 2 s** | 3,284 (9 ms), 3,197 (81 ms), 3,171 (145 ms) |
| at once (`84b00f4`) | 3,487 (76 ms), 3,472 (100 ms) |

At once costs about 290 bytes a trade, or 1.2 KB for each instructed one. After 2 s costs nothing that we can see. With one
participant paused for 10 s, when instructions do linger, it was 3,244 bytes against 3,219 before, with the same trades a second.

What remains is an entry in a map in memory, made and removed for each instruction. Under `callgrind`, 300 instructed trades on the
simulator's stage took 1,065 million instructions in all participants' `on_batch` before, and 1,058 million after. The
new functions that it could tell apart came to about 5,000 a trade, over all nodes.

The price is that two sides which have both instructed, with no coordinator yet, each show unmatched for 2 s.

We did not build matching by hashes at the coordinator's node. It would add bytes to every contribution, and could tell a
counterparty only that something awaits it, and not what.

## How much a stranger may store

An allegement is the first thing that any member can have another keep, with memos, for as long as it likes. A limit on the
rate would not bound that, and the sweep cannot enforce one on the total, because replicas prune at different moments and would
then have room for different allegements. So the core itself removes each at its expiry, and keeps a sum for each member.

A limit has a trap: a dropped allegement would leave an honest pair unmatched for ever. So one that a party has asked for, by
instructing, is not counted, and each allegement says whether its sender has heard from the other side, which then sends its own once more.
A test sends 20 MB, and finds less than 4 MiB on the disk, another member still heard, and the space back at the expiry.

Contributions to a coordinator and aborted trades are still not bounded in this way, as [promises.md](../checks/promises/PROMISES.md) says.
