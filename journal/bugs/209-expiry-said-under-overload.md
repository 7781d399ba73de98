# 209: funded trades were told `EXPIRED` under overload

**How it showed.** On two cores at 7,000 trades a second, some funded trades of the first second ended as `EXPIRED`. With stalls added to syncs and threads,
the workload of `under_lasting_overload_instructions_are_turned_away_and_none_is_left_to_expire` also left a few expired in two runs of eight.

**What caused it.** We had the nodes print each expiry with its state, and found two causes.

- In the test, each expiry was a coordination whose attempt had timed out at the overloaded issuer, and whose sides had not yet released the next. A side that is not ready was always taken to be short.
- On the starved cores, the nodes' own reports of overload were not in the log by the settle-by time. Some nodes got nothing sequenced for over three seconds, so no rule about when a node reports could have mended that.

**How it was fixed.** A side that is not ready no longer counts as the cause after an attempt has timed out. The leader now marks in the log which members are overloaded (`sequencer/src/replica/overloads.rs`).
While there is a steady leader its mark cannot be late, because it also stamps the time that ends a trade. A member that turns work away tells the leader, so that the other sides of those trades know why it never came.
A member stays overloaded while it reads but is too far behind to have a pace. A node also sends its own report without waiting to reach the head of the log.
Bugs [210](210-overload-said-of-a-paused-counterparty.md) and [211](211-overload-said-of-a-strangers-quota.md) narrow the same rule.

The script still failed after that, on a machine with a load of 120 to 200. Printing the leader's view showed two more causes.

- In the tail, thousands of calls a second reached the nodes after their settle-by times. Those cost so little to refuse that the nodes looked calm. For 4 s after a mark of the whole ledger, such calls now count as a sign of overload.
- At the onset, the overload deposed the leader, and the next began to count again. The members were made to carry the overload over to it, which the log now does. A member that has only just found the leader is sent a mark within 0.1 s.

**Which tests show it.** `an_attempt_that_times_out_at_an_overloaded_issuer_is_no_expiry_but_at_a_paused_one_it_is` and `the_leaders_mark_serves_a_node_that_gets_no_word_into_the_log_and_only_for_trades_that_it_concerns`
in `simulator/tests/overload.rs`, and `the_leader_marks_the_whole_ledger_once_many_members_are_overloaded_but_never_for_a_hiccup` in the sequencer.
The later causes are shown by `late_calls_prolong_an_overload_of_the_whole_ledger_but_begin_none`, `a_new_leader_learns_from_the_log_since_when_the_whole_ledger_has_been_overloaded` and
`a_member_that_finds_the_leader_during_an_overload_is_sent_a_mark_at_once`. With the first fixes, `under_lasting_overload_…` passed twelve runs of twelve with stalls added.
`every_member_learns_how_long_the_api_of_one_has_been_saturated` now reads the mark in place of a field of the leader's status, which is gone.

**What it cost.** The protocol and the store's format changed. Under overload the log gains one envelope a second for each connected participant, and up to ten while further members become overloaded.
An open instruction keeps the list of the nodes that it needs.

## The first seconds of a sudden overload

**How it showed.** After those fixes the script still failed on a busy machine, with 11 to 5,215 of about 70,000 trades, all of which were due in the first second.

**What caused it.** There were three holes.

- A mark went only to the members that had found this leader. In one run a starved node did so after 3.25 s, and its trades were all that expired.
- A new leader knew nothing until members had found it, and its first entry had by then ended the time of every trade that fell due while there was no leader.
- Nothing was marked for the first 1.25 s.

**How it was fixed.** A mark is first in its entry, and no reader can stop between two entries. So a mark can speak for all the time since the entry before it without changing an answer that has been given, and a node now takes it in before it lets that time pass.
A new leader's first entry has such a mark, for every participant in the registry. It is made of the log's last mark, and of what members have said to this replica as they dialled it, which they now do whether it leads or not.
That replaces the members' carrying over. The leader also marks an overload at its first sign. Until it has lasted, it counts only for an instruction that was ready or was given at most half a second before that sign, or 2.75 s if the whole ledger is overloaded, and it has no aftermath.
One run in six still failed then, because starved members gave signs so seldom that their overloads began afresh each time. Signs that are up to 2 s apart now belong to one overload.

**Which tests show it.** `an_overload_that_leaves_the_log_without_a_leader_is_marked_before_any_reader_passes_that_time`, `a_new_leader_marks_an_overload_even_for_a_member_that_has_yet_to_find_it`, `an_overload_is_marked_from_its_first_sign` and `an_overload_has_lasted_even_if_its_signs_are_over_a_second_apart` are in the sequencer.
The first replaces the test that was expected to fail, which asked for an entry at a time when there was no leader to make one. `a_mark_counts_for_what_ended_while_the_log_stood_still_before_it` and
`an_overload_counts_from_its_first_sign_for_what_it_has_held_up_but_a_hiccup_has_no_aftermath` are in `simulator/tests/overload.rs`.

**What it cost.** The protocol and the store's format changed. A hiccup now costs one envelope for each participant. For 30 s after a change of leader, marks go to participants that are down too, and are kept for them like any other envelope.
If a hiccup of three members or more is followed at once by the loss of the leader, it counts as an overload that has lasted. So does one member's, if the log then stands still for 1.25 s ([bug 293](293-a-slow-leader-passed-for-overload.md)).

**What it rests on.** Some member or the leader must have seen a sign of the overload, and have told a replica, by the time the log passes the settle-by time. A trade whose time ends before any sign is told `EXPIRED`, as nothing then tells it from one that was sent late to a calm ledger.

**With the fix taken out.** The test of an attempt that times out passes even if a side that is not ready always counts as the cause, since its side is held up too early.
`nor_is_it_if_a_side_is_held_up_just_before_its_next_release` was added beside it, and fails then.

**Marks for members that are down.** A reader suspected that those of a new leader can hold pruning. They can, like any other envelope: the archive keeps what follows for half an hour by default, and `PRUNING_HELD` names the member until it has a backup.
It loses nothing, and pruning goes on without it. `a_new_leaders_marks_for_a_member_that_is_down_hold_pruning_no_longer_than_other_envelopes`, in the sequencer's crate, shows that.
