# Bug 1330: a snapshot misled an empty disk

**How it showed.** [A second reading](../reviews/review-the-quorum-rule.md#what-the-rule-costs) found that [the quorum rule](../quorum-rule.md) had cost safety. Of six replicas, two miss a commit.
Two holders go away, a third runs on from a snapshot of its memory, and the fourth starts on an empty disk. The three that lack the commit vouch, and the log goes on without it. Format 4 waited for all.

**What was wrong with the argument that no rule could help.** It said that the inputs are those of a lost site and an empty disk. In its own test they were not, since the starter's clock was 5 s ahead of all the others.
Reading for siblings found three more losses with evidence that nobody looked at:

- The snapshot's clocks go on, and it is put back after 0.6 to 1 s. Only a pause of a whole second stopped a replica from vouching.
- A replica with a true clock is within reach of the starter, but not of the snapshot, which therefore sees no peer's clock step.
- The starter has an old disk, and not an empty one.

## The rule

A quorum is *bare* if it has no voucher to spare. A machine takes 0.6 s at least to put back, as the rules for three replicas already assume. That time shows as a stall of its process, as a step of its own clock, or as a clock that has fallen behind.
So **a bare quorum counts only while no clock in the round shows 0.6 s lost.** Each voucher says whether it has stalled since it last had every commit, and how far each clock was then ahead of its own.
The starter compares the clocks in the answers, its own included, with that.

| option | verdict |
| --- | --- |
| The vouchers must have heard each other without a break | It was the first guess. It misses the case in the test, where no voucher sees a gap. It also halts the ledger for any blip of the network while the fourth replica is down, although a process that has kept running cannot have been put back |
| The starter's clock may not be ahead of the others | A clock that has always been wrong would halt every restart, and the simulator draws those |
| **No clock may have gained on a voucher's, and no voucher may have stalled** | Chosen. A wrong clock holds its replica up only until it is set, and `waiting_for` names it |
| The survivors must have committed together since the others went away | It halts the ledger if a site is lost while a replica is being patched or replaced. A longer history still beats it: the site goes away, the snapshot is taken, and the site comes back just as the two stand still |
| The same, and a site that comes back counts only once all the survivors know | It leaves no such loss. But four sound replicas would then halt if one site came back as another went away, which plain Raft survives |

## What is left

All of these must hold at once. The manual states it as a limit.

1. One holder starts on an old or empty disk, a second has run on from a snapshot, and all other holders are away.
2. No clock shows it. Either the machine was put back within 0.6 s of its snapshot, or every replica within reach, the starter too, has a clock that lost the same time, and those that ran saw no stall.
3. Neither the object store nor a member that knows of the commit is heard during the election.

The old process of a replaced machine can stand in for the snapshot, with true clocks, if it has run on without a pause and no replica within reach has ever heard of its successor.

In both cases the survivors are bit for bit as they would be had one started on an empty disk just as a site was lost. `LOSS_CAN_BE_TOLD`, in `models/src/quorum.rs`, says that no such state lacks a commit, and the checker refutes it for an unseen snapshot.
So any rule that survives that loss of a site loses this commit. With a snapshot that any clock shows, every promise holds in 563,054 states of four replicas.

**Which tests show it.** Three tests in `sequencer/src/tests/unseen.rs` whose names have `misleads_no` fail without the rule. Two beside them pin the remainder. Two in `sites.rs` check that a wrong clock and a partition halt nothing for good.

**What it cost.** While a site and one more replica are down, a stall of 0.6 s in a third now halts the log until the site is back, where it took a second before. An answer is about 20 bytes longer.
