# Bug 331: clocks that were ahead for one start

**This is still open.**

**How it showed.** All three sequencers started once with clocks that were 30 days ahead. With the clocks put right, the ledger's time stayed 30 days ahead, and would take
eight years to come back (`checks/breaches/331-clocks-ahead-for-one-start.py`, which is expected to fail).

**What caused it.** After every replica has been down, time jumps to the earliest of their clocks. It never goes back, and is steered by one per cent at most.

**Why it is not fixed.** These ways out were argued, and none was built.

- Time cannot go back, because a time is also an offset, and members have been told those.
- To the replicas, clocks that are all 30 days ahead look exactly like an outage of 30 days. Refusing the jump would bring back [bug 104](104-time-stayed-behind-after-an-outage.md), in which an expired mandate moves cash.
- Running much slower until the clocks catch up would stretch every timeout and expiry by as much.
- Halting until governance confirms a long jump would work. It needs a new order, and makes every start after a long stop wait for a quorum of governors.

One right clock among the replicas prevents it. Clients that take their expiries from the ledger's time, as both libraries do, go on working.
