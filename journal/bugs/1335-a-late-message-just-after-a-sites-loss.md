# Bug 1335: a very late message halts the log just after a site's loss

**This bug is open.** It costs time, and no commit. It showed in 2 of 200 new runs from seed 60,500,000,100, in which a site is lost, with the object store and a member, while the storm's messages are still up to 3 s late.

| seed | what a trace showed |
| --- | --- |
| 60500000270 | A message from the cold start reached the leader after 2.9 s, and still said that its sender was in doubt. The leader began an audit, for which no witness was left. Nothing in that depends on the count of replicas |
| 60500000149 | A survivor of five found that it had lost time, 1.9 s after the loss, and so before the others had been [marked out](../marking-replicas-out.md). That is the stated limit. The likely cause is a late message from before a clock was set back |

**Why the first stays.** A doubt must count even in a message that shows no current pass. Ignoring one that has been overtaken needs serial numbers, and a machine that runs on from a snapshot uses its numbers again, just when its doubt matters.
Real connections keep their order, so it takes one of a peer's two connections lagging by seconds, just after a cold start, and no witness.

Both seeds need [the patch that marks replicas out](../marking-replicas-out-on-disk.patch), which has their scenario. The first cause does not depend on it, and has no test of its own.
