# Bug 140: old disks commit a deposed leader's last entries

This is narrowed, and still open. A test of random disasters found it after [bug 106](106-resume-log-names-the-wrong-offset.md) was fixed.

**How it showed.** A leader was frozen or cut off, and the others went on. They then came back on copies from that very moment, and followed it again. The log halted as it should, but `resume-log`
named a wrong offset: either one after commits that were lost, or the start of the leader's term, though that term was kept.

**What caused it.** Raft runs while the leader checks its log, so the old disks took the deposed leader's last entries, and those then passed for commits. They were later in time than its successor's.

**How it was narrowed.** A leader that was held up for 150 ms stamps nothing until a majority has confirmed it. Nor does one that has had no answer from a majority for 120 ms.

That was not enough, since followers elect a successor at once if their connections from the leader close. So each vote now says how long the voter's last answer lasts, and the successor stamps nothing
until that is over (`consensus/lease.rs`). A leader that hands over has stopped stamping, so its successor does not wait.

**What is left.** The lease runs from the arrival of an answer. One that is held up on its way lets the deposed leader stamp for as much longer. Should the others later come back on copies from before they
elected its successor, commits from within that delay can be lost though they are before the offset. A lease that ran from the leader's own message would cure that, but would halt the log whenever a round trip
grew longer than the lease. Trusting only outside witnesses for the log's end would cure it too, but would give up the last second of every sound disk.

**Which tests show it.** `a_leader_that_wakes_among_old_disks_does_not_have_its_whole_term_given_up` and `nothing_is_lost_before_the_offset_if_the_others_go_back_to_when_their_leader_fell_silent`, in the sequencer's crate,
failed before, and so did `nothing_is_lost_before_the_offset_if_the_others_go_back_to_when_they_hung_up_on_their_leader`. `a_round_trip_that_is_longer_than_a_leaders_lease_does_not_halt_the_log` guards the other side.
`nothing_is_lost_before_the_offset_if_the_last_answers_reached_a_deposed_leader_late` shows what is left, and is expected to fail.

**What it cost.** After a stall of the leader, or of most of its followers, ordering goes on one round trip later. When a leader's process dies, ordering goes on no sooner than 130 ms and a round trip after the last answer to it.
The figures for a killed leader in docs/performance.md are from before that. A vote is a few bytes longer.
