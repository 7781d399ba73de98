# Bug 641: a leader that had made entries twice was elected for them after a start

**How it showed.** In seed 2134 of the storm `no_commit_is_lost_whenever_a_snapshot_shows_in_the_clocks_or_the_generation`. A leader was put back to a snapshot of its memory, stamped through its lease again, and was then started again on that disk,
as a supervisor would. It had the longest log and was elected. The two sound replicas, which had the commits, ended with `LOG_FORKED`, whose advice is to empty their disks.

**What caused it.** The maker of such entries ends when it sees a peer's hash of the log ([149](149-a-leader-stamped-its-lease-twice.md)), but only if its own log is beyond doubt, which it is not just after a start.

**How it was fixed.** It also ends if an answer of the restart rule shows another entry under one of its ids, in the same epoch. Only a snapshot makes that, so no old disk can be mistaken for it. Every replica must answer before it can campaign.

**Which test shows it.** `a_leader_that_has_made_entries_twice_is_not_elected_for_them_after_a_start`, in `sequencer/src/tests/reverted.rs`, failed before the fix.

**What it cost.** Nothing.
