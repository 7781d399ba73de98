# 9500: a stall below capacity was followed by seconds of refusals

**How it showed.** After a pause of a counterparty or of the log, or after an election, funded trades were refused for 3 to 8 s.

**The causes.** Only a level's own controller knew of a stall, and only of one in its own bottleneck. All else took the backlog for an overload:
the ledger's level, the node's own pace, the rule on calls with under 1.5 s left, and the check on attempts that are held back.

**The fix.** The leader has one account of stalls, which every controller shares. While a backlog drains, nothing stops work that has a settle-by time but a full outbox.
[The decision](../a-backlog-drains-in-order.md) has the counts and the timings.

**Which tests show it.** `at_three_quarters_of_capacity_a_stall_of_the_log_still_refuses_nothing` in `sequencer/src/tests/levels/stalls.rs`,
`a_pace_stops_no_trade_that_has_a_settle_by_time_unless_its_reader_is_swamped`, and `attempts_that_are_held_back_keep_out_no_coordinator_that_is_one_of_two_sides`.
