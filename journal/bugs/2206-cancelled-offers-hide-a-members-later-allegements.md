# 2206: cancelled offers hid a member's later allegements

**Who found it.** An independent, model-run test of offers, dates and netting, on `85bf3a9d`.

**How it showed.** After 8,300 cancelled offers, none of the member's new instructions was alleged.

**The cause.** Withdrawals that nobody is shown took the room of allegements. Once that was mended, the script still failed: they also filled the first two pages of `ListInstructions`, which came back empty.

**The fix.** Withdrawals are counted apart, and the upgrade counts those that are stored. A listing passes over up to seven empty pages.

**Which test shows it.** `withdrawals_leave_a_members_allegements_their_room_even_those_from_before_the_upgrade`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** It needs format 6, and one scan of the allegements at the upgrade.
