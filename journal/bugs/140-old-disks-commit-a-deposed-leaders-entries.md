# Bug 140: old disks commit a deposed leader's last entries

A test of random disasters found it after [bug 106](106-resume-log-names-the-wrong-offset.md) was fixed.

**How it showed.** A leader was frozen or cut off, and the others went on. They then came back on copies from that very moment, and followed it again. The log halted as it should, but `resume-log`
named a wrong offset: either one after commits that were lost, or the start of the leader's term, though that term was kept.

**What caused it.** Raft runs while the leader checks its log, so the old disks took the deposed leader's last entries, and those then passed for commits. They were later in time than its successor's.

**How it was first narrowed.** A leader that was held up for 150 ms stamped nothing until a majority had confirmed it. Nor did one that had had no answer from a majority for 120 ms.

That was not enough, since followers elect a successor at once if their connections from the leader close. So each vote said how long the voter's last answer lasted, and the successor stamped nothing
until that was over (`consensus/lease.rs`).

That lease ran from the arrival of an answer, so one that was held up on its way let the deposed leader stamp for as much longer.

**How it was fixed.** The lease is now a span of the log's own time, so no delay and no clock can stretch it. Each heartbeat asks for leave to stamp up to some time, and a leader stamps only what a majority has granted. Each vote names the latest time
that its voter has granted, and the successor stamps only after that. The leader asks for 130 ms and the last round trip, so a slow link lengthens the lease and does not halt the log. A leader that hands over releases its lease,
and a replica that has started learns of leases from the others' answers. The rule for a leader that was held up is no longer needed, and is gone.
`models::leases` checks that the entries of two terms never overlap in time, and finds an overlap without any one of four rules. It leaves out restarts.

**Which tests show it.** `a_leader_that_wakes_among_old_disks_does_not_have_its_whole_term_given_up` and `nothing_is_lost_before_the_offset_if_the_others_go_back_to_when_their_leader_fell_silent`, in the sequencer's crate,
failed before, and so did `nothing_is_lost_before_the_offset_if_the_others_go_back_to_when_they_hung_up_on_their_leader`. `a_round_trip_that_is_longer_than_a_leaders_lease_does_not_halt_the_log` guards the other side.
`nothing_is_lost_before_the_offset_if_the_last_answers_reached_a_deposed_leader_late` failed until the last fix.

**What it cost.** After a stall of the leader, or of most of its followers, ordering goes on one round trip later. When a leader's process dies, ordering goes on no sooner than 130 ms and a round trip after the last answer to it.
The figures for a killed leader in docs/performance.md are from before that. A vote is a few bytes longer.
Since the last fix, a successor also needs one round trip for its first lease, which shows only after a hand-over. A link that suddenly becomes slower by more than 70 ms stops ordering for a round trip or two. A heartbeat and its answer are some 25 bytes longer.

**A second reading** found no way to make two terms overlap, by reading or in storms of disasters. It did find that a deposed leader's entries, once old disks had committed them, made `resume-log` pass over the archive ([123](123-old-disks-passed-over-the-archive.md)).
