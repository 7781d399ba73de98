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
- At the onset, the overload deposed the leader, and the next began to count again. The members now carry the overload over to it. A member that has only just found the leader is sent a mark within 0.1 s.

**Which tests show it.** `an_attempt_that_times_out_at_an_overloaded_issuer_is_no_expiry_but_at_a_paused_one_it_is` and `the_leaders_mark_serves_a_node_that_gets_no_word_into_the_log_and_only_for_trades_that_it_concerns`
in `simulator/tests/overload.rs`, and `the_leader_marks_the_whole_ledger_once_many_members_are_overloaded_but_never_for_a_hiccup` in the sequencer.
The later causes are shown by `late_calls_prolong_an_overload_of_the_whole_ledger_but_begin_none`, `a_new_leader_learns_from_the_members_since_when_the_whole_ledger_has_been_overloaded` and
`a_member_that_finds_the_leader_during_an_overload_is_sent_a_mark_at_once`. With the first fixes, `under_lasting_overload_…` passed twelve runs of twelve with stalls added.
`every_member_learns_how_long_the_api_of_one_has_been_saturated` now reads the mark in place of a field of the leader's status, which is gone.

**What it cost.** The protocol and the store's format changed. Under overload the log gains one envelope a second for each connected participant, and up to ten while further members become overloaded.
An open instruction keeps the list of the nodes that it needs.

**What is left.** The bug is still open for the first seconds of a sudden overload. With the overload carried over, the script failed three runs of four on that machine, with 611 to 5,215 of about 70,000 trades.
In each of those the leader changed several times in the first three seconds, and the trades' time ended before a mark had reached their nodes. A mark cannot speak for an earlier time without changing answers that have been given.
`an_overload_that_leaves_the_log_without_a_leader_is_marked_before_three_seconds_have_passed` shows it, and is expected to fail. A trade whose time ends within the first 1.25 s of an overload is also told `EXPIRED`. Nothing moves in either case.
On a release build the script held once. With the build for tests it still failed in both full runs of the suite, with 11 and 197 of about 68,000 trades.
