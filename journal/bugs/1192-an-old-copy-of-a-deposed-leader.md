# Bug 1192: an old copy of a deposed leader's disk is turned away

One replica ended with `LOG_ABANDONED` although nothing was lost, and had to be started on an empty disk. The others went on.

**How it showed.** Two seeds of a storm ended so while [the quorum rule](../quorum-rule.md) was written, and passed once timing had changed. They were not kept.
A search found no such end in 409 seeds of the storms in `tests/wild.rs`, and one in 650 of the storm in `tests/faults.rs`: seed 119, with five replicas.
Copying every disk at every cold start was a wrong guess at how to provoke it, and found none in its first 360 seeds.

**What causes it.** It is the cost of [bug 628's check](628-an-unmarked-commit-is-overwritten.md#the-last-24-entries). A trace showed that `was_absent_from_a_cold_start` fired, and that no mark was ruled out.
A successor began a run at 8.19 s, while the deposed leader stamped until 8.28 s. Some 17 s later, that replica started on a copy of its disk which still had that tail.
The copy goes beyond where a run began, and is behind its seat's mark, just as a real disk with a lost commit is.

**Which test shows it.** `an_old_copy_of_a_deposed_leaders_disk_is_refilled_although_its_successor_has_begun_a_run`, in `sequencer/src/tests/put_back.rs`, failed before the fix.
It has three replicas, whose rounds always wait for all, so the quorum rule is not the cause.

**How it was fixed.** The log does not say whether a cold start or an ordinary election began a run, but the seat knows that it has had this tail before. A replica now tells its peers where the last tail ended that a leader replaced, and they tell its next start.
A copy that ends no later in the same epoch holds nothing that the seat has not given up already, so it is refilled.

Beginning no run for a follower's stale doubt was the other option. It would not have covered a cold start that passes a tail over, and runs are how a fork is traced.

**What that left.** The peers keep that in memory, and only for the latest tail. After they have all restarted, or if the tail went with a wiped disk, the copy is still turned away, as any disk is that may have missed a cold start.

**A narrowing.** A follower's [doubt that has been answered](1190-deposed-tails-beside-a-retired-replica.md#a-doubt-that-has-been-answered) no longer begins a run, so the history of seed 119 turns no copy away, whoever restarts.
`a_doubt_that_an_audit_has_answered_begins_no_run_and_has_no_old_copy_turned_away` has the former expected failure's history. The tests above now begin their run in another way: most replicas restart under a leader that has yet to sync its tail.

**The fix of the rest.** No disk is turned away for an unmarked tail any more. The tail is copied aside, and the disk refilled. That came with the cold start as [one unanimous election](../a-cold-start-is-one-election.md).
`an_old_copy_of_a_deposed_leaders_disk_is_refilled_although_a_cold_start_has_missed_its_tail` failed without it.
