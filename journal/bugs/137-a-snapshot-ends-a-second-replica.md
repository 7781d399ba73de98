# Bug 137: a machine that was put back ended a second replica of five

**How it showed.** In seed 1139 of the storm in `sequencer/src/tests/snapshots.rs`. One machine of five was put back to a snapshot of its memory, and another replica, whose machine was sound, ended with `LOG_FORKED`.

**What caused it.** One follower had the leader's last entries, which were never committed. The leader was put back, the other three readmitted it, and it made new entries under the same ids. Raft compares only ids, so the follower ended when it was sent those.
The trace showed worse. That follower campaigned with the longest log. Had it won, the three that had the commits would have ended.

**How it was fixed.**

- A leader that has [lost time](134-a-suspended-follower-takes-itself-to-be-in-touch.md) goes on in its term only if every follower agrees with its log. Otherwise there is a new term, which outranks the forgotten entries.
- A follower lets a later leader overwrite such an entry, as in any conflict, once that leader's log is beyond doubt. It gives up nothing before the first entry that differs (`overwrite`, in `consensus/contact.rs`).
  It still ends if it has taken the entry for committed, if it made the entry itself, or if the entry is of the founding.
- A snapshot of the log is checked in the same way. Raft would have kept the follower's own entries if the last id matched, and committed them.
- A follower that learns from a witness that its entry is not the true one does not campaign with it, where it used to end.

**Which tests show it.** `a_follower_gives_up_entries_that_were_never_committed_and_have_been_made_twice` and `a_follower_is_not_elected_for_entries_that_its_leader_has_forgotten_and_made_again`, in `sequencer/src/tests/reverted.rs`, fail without the fix.
So do `a_snapshot_takes_the_place_of_another_entry_with_its_id` and `a_follower_whose_last_entry_a_witness_refutes_neither_ends_nor_campaigns`, in `sequencer/src/consensus/tests.rs`.

**What it cost.** While one of five replicas is down or retired, a jump of a clock causes an election.

**A second reading** found nothing. In 1,200 storms of one disaster, with clocks that jump and machines that are suspended, no commit was overwritten. Those put no machine back to a snapshot of its memory.

**A third reading**, of the code alone, looked for a commit that `overwrite` takes away. A follower may hold one without knowing it, but a later leader can then have another entry under that id only in what is left of [135](135-a-snapshot-that-no-witness-contradicts.md).
That follower used to end with `LOG_FORKED`, and so keep the entry. It now gives it up in silence.
