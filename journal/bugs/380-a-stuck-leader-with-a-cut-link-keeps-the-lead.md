# Bug 380: a leader that could not commit kept the lead if one of its links was cut

**How it showed.** In a storm of lasting faults on the cores, the leader's disk hung or its large messages were lost, and its link to one follower was cut too. The other two replicas were sound and reached each other, but nothing was ordered again.

**What caused it.** The leader [stepped down](309-leader-whose-entries-get-nowhere.md) only if it heard that a majority of the others was fit. With a hung disk it only ever handed over, for which it had to hear both followers, and to reach the one that it chose.

**How it was fixed.** A peer that is not heard now counts as one that may be fit. A leader also steps down if a sync has hung for 6 s while some peer's are quick.

**Which test shows it.** `a_leader_that_cannot_commit_steps_down_though_one_of_its_links_is_cut`, in the sequencer's crate. It failed before the fix.

**What it cost.** If one replica of three is down, and entries take over 3 s to reach the other, the leader steps down in vain, and is elected again after 2 s. Its patience doubles each time.
