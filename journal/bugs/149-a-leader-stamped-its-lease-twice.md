# Bug 149: a leader that was put back stamped its lease twice, and was elected for that

**How it showed.** On the cores, a leader committed with one follower just after a snapshot of its memory, and was put back. It was elected again by the other follower, and the replica that had the commit ended with `LOG_FORKED`.

**What caused it.** It still had its lease, and made new entries for that span of time. Its log then ended later than the commit, which is all that a witness's position was held against. The hash of a peer's log came only with that peer's vote.

**How it was fixed.** A position names an entry. A replica whose log passes that time in the same epoch, with no entry there, ends with `LOG_FORKED`. The hash also comes with the marks and with the answers of the restart rule.
Two entries that were stamped at the very same microsecond still cannot be told apart by a position.

**Which test shows it.** `a_leader_that_has_stamped_a_span_of_time_twice_is_not_elected_for_it`, in the sequencer's crate, failed in both of its cases before the fix.

**What it cost.** Those messages are some ten bytes longer.

**A second reading** looked for a way in which ordinary faults, a resumed log or a member's position could end a sound replica with `LOG_FORKED`, and found none. Nor did 1,600 storms of ordinary faults with one disaster.
