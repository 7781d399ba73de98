# 211: `OVERLOADED_UNTIL_DEADLINE` was said when a stranger was over its quota

**How it showed.** One member had used up its own quota. Unmatched instructions between two other members then failed for overload on an idle ledger.

**What caused it.** The leader took any member's waiting work for an overload, even if it waited for that member's quota, and told everybody without saying whose it was.

**How it was fixed.** Work that waits for a quota is no sign of overload. The leader names the members that are overloaded, and an instruction counts only the nodes that its own trade needs.
Only when a quarter of the members are overloaded does that count for every trade.

**Which tests show it.** `the_overload_of_a_node_that_the_trade_does_not_need_or_a_forged_mark_leaves_an_expiry_as_it_is` in `simulator/tests/overload.rs`, and
`a_member_that_waits_for_its_own_quota_is_not_marked_as_overloaded` in the sequencer.

**What it cost.** See [209](209-expiry-said-under-overload.md).

**What was left.** For a trade that never reached the log, a pace for any reader still counted. That is [bug 660](660-a-strangers-pace-passed-for-overload.md).

**With the fix taken out.** The first test fails when any member's overload counts, and the second when waiting for a quota does.
