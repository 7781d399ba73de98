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

## What that left

All of these had to hold at once.

1. One holder starts on an old or empty disk, a second has run on from a snapshot, and all other holders are away.
2. No clock shows it. Either the machine was put back within 0.6 s of its snapshot, or every replica within reach, the starter too, has a clock that lost the same time, and those that ran saw no stall.
3. Neither the object store nor a member that knows of the commit is heard during the election.

The old process of a replaced machine can stand in for the snapshot, with true clocks, if it has run on without a pause and no replica within reach has ever heard of its successor.

In both cases the survivors are bit for bit as they would be had one started on an empty disk just as a site was lost. `LOSS_CAN_BE_TOLD`, in `models/src/quorum.rs`, says that no such state lacks a commit, and the checker refutes it for an unseen snapshot.
So any rule that survives that loss of a site loses this commit. With a snapshot that any clock shows, every promise holds in 563,054 states of four replicas.

**Which tests show it.** Three tests in `sequencer/src/tests/unseen.rs` whose names have `misleads_no` fail without the rule. Two beside them pin the remainder. Two in `sites.rs` check that a wrong clock and a partition halt nothing for good.

**What it cost.** While a site and one more replica are down, a stall of 0.6 s in a third now halts the log until the site is back, where it took a second before. An answer is about 20 bytes longer.

## A suspect disk needs more

**The fix.** The fourth option above now holds for a starter whose disk is known to be empty, damaged or old, with four or six replicas. Each voucher says which replicas it has heard and has not seen the log go on without, by 0.2 s of commits.
A bare quorum does not count if one of those is absent, unless it is retired. A successor starts on an empty disk too, so its quorum and the starter's would each have to be the last to leave the other behind.

A first attempt went by a second of heartbeats. It halted runs of the simulator in which a disk is lost half a second after a site. So did a second, in seed 160000000002, which took late copies of a dead replica's messages for signs of life.

**Which tests show it.** `a_snapshot_that_no_clock_shows_misleads_no_empty_disk` and a test of a replaced process take the place of the two that asserted the loss. The model was not extended.

**What it cost.** If half of the replicas are away, and one comes back on an empty disk, it waits until another is back, replaced or retired. An independent test showed that this holds even if they went one after the other (3440), since nothing can commit without the last to go. A test had demanded that it go on.
That test now has a whole disk, and `on_an_empty_disk_it_waits_until_the_site_is_back_or_replaced` shows the cost. An answer has a new form, so the fix waits for format 6.

**What that left.** A copy of the starter's disk that is newer than all that the vouchers know passes for whole. The same rule would catch it, but a restart on a whole disk would then need an operator whenever two of four had died together.
By reading, a snapshot that no clock shows also still misleads an empty disk if it was taken during an earlier absence of the same site.

**An attempt at the rest.** The rule was applied to whole disks too, and the expected failure then passed. But a restart on a whole disk halted the ledger in four other tests,
among them `the_replicas_can_be_patched_in_turn_while_one_is_dead`, which is bug 984, with a sound store. It was taken back.
Asking for a witness in that case alone was not built. It would spare 984, but halt a ledger that loses the store's site while a replica is being patched and a participant is away.

## Every disk needs a witness

**A second reading,** by a model that had not written the arguments above. They hold for the replicas' own inputs. They do not show that the loss must stay: the witnesses can tell the histories apart, and a halt is a lesser harm than a loss.

**The fix.** The rule now holds for a whole disk too. A bare quorum that has not seen the log go on without the absent replicas needs a witness, [as in 3440](3440-a-long-absent-sequencer-cannot-come-back-empty.md).

| the starter's disk, and the vouchers' logs | who must vouch |
| --- | --- |
| It seems whole, and they end within 0.1 s of each other | the object store, or every participant's nodes |
| It is empty, damaged or known to be old, or one of them lags | every participant's nodes |

A successor joins with no witness only after the log has left the other vouchers behind, which took the old process's acknowledgements. So that process has the longer log, and a store that has missed the successor cannot vouch for it.

**Which tests show it.** The former expected failure is now a case of `a_replaced_process_misleads_no_disk_even_if_the_store_has_missed_its_successor`. `a_snapshot_that_no_clock_shows_misleads_no_recent_copy_while_the_store_is_away` has the snapshot.
The first failed when the store could vouch despite a voucher that lags, and the second when a whole disk needed no witness.

**What it cost.** A replica that went down together with a site takes about 2 s longer to rejoin. If the store and a participant's node are away too, ordering halts until the site or that node is back. The store's return is enough only if it had a note of the log's last 3 s ([4224](4224-a-store-that-comes-back-does-not-end-a-bare-quorums-halt.md)).
A test had demanded that it go on there, with the very inputs that lose a commit. `a_replica_that_was_down_when_the_site_was_lost_rejoins_on_its_own_disk_once_a_witness_vouches` takes its place. The model was not extended.

**What is left, and why.** An unseen snapshot and a copy of the same age still lose a commit if the store answers, but has missed it. Every input is then that of 984: one replica has just died, another restarts on a whole disk,
the store is sound, and a small member is down. That restart must need no operator. That is a stated limit, by [the proof](../what-no-rule-can-tell-apart.md#1330-a-ghost-and-a-bad-disk).

By reading, three more cases are left. A snapshot from an earlier absence of the same site gives the inputs of 983, which must go on with no witness. So does a replaced process, if the absent replicas were cut off from the vouchers alone.
And a store that has missed a successor still vouches if that started on a whole copy of the disk, or if the old process led for long enough to fill the others up.

**A second reading of what is left,** by a model that had not written it. **It stands.** In the expected failure, the commit is only at the dead replicas and at the member that is away. The snapshot and the copy put back all else, and the store was away for just that time.
So a rule must treat it as it does 984. It could differ only by confirming nothing without the store, or by waiting for every participant in that restart, and the ledger promises otherwise. The three further cases were not staged.

**What is open** is shown by `a_snapshot_that_no_clock_shows_misleads_no_recent_copy_if_the_store_has_missed_the_commit`, which is expected to fail.
