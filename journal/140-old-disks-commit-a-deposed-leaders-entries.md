# Bug 140: old disks commit a deposed leader's last entries

This is narrowed, and still open. A test of random disasters found it after [bug 106](106-resume-log-names-the-wrong-offset.md) was fixed.

**How it showed.** A leader was frozen or cut off, and the others went on. They then came back on copies from that very moment, and followed it again. The log halted as it should, but `resume-log`
named a wrong offset: either one after commits that were lost, or the start of the leader's term, though that term was kept.

**What caused it.** Raft runs while the leader checks its log, so the old disks took the deposed leader's last entries, and those then passed for commits. They were later in time than its successor's.

**How it was narrowed.** A leader that was held up for 150 ms stamps nothing until a majority has confirmed it. Nor does one that has had no answer from a majority for 120 ms, which is less than any follower's patience.

**What is left.** Followers elect a successor at once if their connections from the leader close. If it is still running, it stamps for up to 120 ms more. Should they later come back on copies from that moment, commits from
within those 120 ms can be lost though they are before the offset. Trusting only outside witnesses for the log's end would cure that, but would give up the last second of every sound disk.

**Which tests show it.** `a_leader_that_wakes_among_old_disks_does_not_have_its_whole_term_given_up` and `nothing_is_lost_before_the_offset_if_the_others_go_back_to_when_their_leader_fell_silent`, in the sequencer's crate,
failed before. `nothing_is_lost_before_the_offset_if_the_others_go_back_to_when_they_hung_up_on_their_leader` shows what is left, and is expected to fail.

**What it cost.** After a stall of the leader, or of most of its followers, ordering goes on one round trip later.
