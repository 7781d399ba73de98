# 10002: the deadline of a later coordination was not told

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** One of two sides coordinated, with an early deadline, after its instruction had been alleged. The other went by the first deadline, saved its cash for netting, and let a funded payment expire. In the second case it stayed pending for an hour after the coordinator had expired.

**The cause.** A second role changed the deadline and owed no record.

**The fix.** From format 8 it owes one, which waits for no burst. See [one function for a row's terms](../one-function-for-terms.md).

**Why the simulator missed it.** It had the invariant: when all is calm, each node shows its counterparty's true deadline. But its clients gave both roles one long deadline, or a short one that had passed by then. Every other coordination now has half of the instructions' time. Without the fix, 17 seeds of `an_instruction_settles_by_itself_and_at_most_once_under_every_kind_of_fault` then fail on that invariant.

**What it cost.** One more record for such a trade, if it has to wait.

**Which tests show it.** The script 10002, `the_other_side_hears_the_deadline_of_a_later_coordination` and `the_other_side_ends_with_a_later_coordination_whose_deadline_an_extended_day_has_passed`.
