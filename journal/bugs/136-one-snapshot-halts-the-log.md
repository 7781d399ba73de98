# Bug 136: one machine that was put back halted the log with `LOG_LOST`

**How it showed.** In seed 21286 of the storm in `sequencer/src/tests/snapshots.rs`. One machine of three was put back to a snapshot of its memory, taken in the middle of a check of the log.
All three then halted with `LOG_LOST` and waited for an operator, though another disk had every commit.

**What caused it.** A candidate that is in doubt skipped the guard of [121](121-a-snapshot-with-memory-votes-at-once.md), because it has a floor from the restart rule and its log will be audited. But this one's doubt and floor came from the snapshot.
It was elected by a follower that lacked the commits too. A member then showed them, and all that was left to do was to halt, since the new term outranked the disk that had them.

**How it was fixed.** A floor stands in for a witness only towards a voter that has been heard without a break since the round that gave the floor began (`is_floor_current`, in `consensus/contact.rs`). The same holds for a voter in doubt.
The time had been counted from the end of the round, so a snapshot from the middle of one could have passed old answers for new. Otherwise the election waits as any other does, and asks all replicas again.

**Which test shows it.** `a_leader_that_is_put_back_into_its_check_of_the_log_waits_for_the_replica_that_has_more`, in `sequencer/src/tests/reverted.rs`, fails without the fix.

**What it cost.** If replicas lose touch between a start of most of them and the election, that election takes up to a second longer. If one of three is then lost too, the other two need a witness before the election, where they needed one after it.
At first the members could not be that witness for a candidate that had just started, which was [782](782-no-witness-for-a-replica-that-had-just-started.md).
