# 209: funded trades were told `EXPIRED` under overload

**How it showed.** On two cores at 7,000 trades a second, some funded trades of the first second ended as `EXPIRED`. With stalls added to syncs and threads,
the workload of `under_lasting_overload_instructions_are_turned_away_and_none_is_left_to_expire` also left a few expired in two runs of eight.

**What caused it.** We had the nodes print each expiry with its state, and found two causes.

- In the test, each expiry was a coordination whose attempt had timed out at the overloaded issuer, and whose sides had not yet released the next. A side that is not ready was always taken to be short.
- On the starved cores, the nodes' own reports of overload were not in the log by the settle-by time. Some nodes got nothing sequenced for over three seconds, so no rule about when a node reports could have mended that.

**How it was fixed.** A side that is not ready no longer counts as the cause after an attempt has timed out. The leader now marks in the log which members are overloaded (`sequencer/src/replica/overloads.rs`).
Its mark cannot be late, because the leader also stamps the time that ends a trade. A member that turns work away tells the leader, so that the other sides of those trades know why it never came.
A member stays overloaded while it reads but is too far behind to have a pace. A node also sends its own report without waiting to reach the head of the log.
Bugs [210](210-overload-said-of-a-paused-counterparty.md) and [211](211-overload-said-of-a-strangers-quota.md) narrow the same rule.

**Which tests show it.** `an_attempt_that_times_out_at_an_overloaded_issuer_is_no_expiry_but_at_a_paused_one_it_is` and `the_leaders_mark_serves_a_node_that_gets_no_word_into_the_log_and_only_for_trades_that_it_concerns`
in `simulator/tests/overload.rs`, and `the_leader_marks_the_whole_ledger_once_many_members_are_overloaded_but_never_for_a_hiccup` in the sequencer.
`every_member_learns_how_long_the_api_of_one_has_been_saturated` now reads the mark in place of a field of the leader's status, which is gone.

**What it cost.** The protocol and the store's format changed. Under overload the log gains one envelope a second for each connected participant, and up to ten while further members become overloaded.
An open instruction keeps the list of the nodes that it needs.

**What is left.** A call that waits in its own client until the ledger has been calm for 4 s is told `EXPIRED`, as no node can know of that wait. A trade whose time ends within the first 1.25 s of an overload is too.
