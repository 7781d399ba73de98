# Bug 1192: an old copy of a deposed leader's disk is turned away

**This bug is open.** One replica ends with `LOG_ABANDONED` although nothing is lost, and must be started on an empty disk. The others go on.

**How it showed.** Two seeds of a storm ended so while [the quorum rule](../quorum-rule.md) was written, and passed once timing had changed. They were not kept.
A search found no such end in 409 seeds of the storms in `tests/wild.rs`, and one in 650 of the storm in `tests/faults.rs`: seed 119, with five replicas.
Copying every disk at every cold start was a wrong guess at how to provoke it, and found none in its first 360 seeds.

**What causes it.** It is the cost of [bug 628's check](628-an-unmarked-commit-is-overwritten.md#the-last-24-entries). A trace showed that `was_absent_from_a_cold_start` fired, and that no mark was ruled out.
A successor began a run at 8.19 s, while the deposed leader stamped until 8.28 s. Some 17 s later, that replica started on a copy of its disk which still had that tail.
The copy goes beyond where a run began, and is behind its seat's mark, just as a real disk with a lost commit is.

**Which test shows it.** `an_old_copy_of_a_deposed_leaders_disk_is_refilled_although_its_successor_has_begun_a_run`, in `sequencer/src/tests/put_back.rs`, is expected to fail.
It has three replicas, whose rounds always wait for all, so the quorum rule is not the cause.

**Why it stays.** The log does not say whether a cold start or an ordinary election began a run. Without that, a refill could destroy the last copy of a commit.
