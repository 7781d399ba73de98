# 3340: damage to the last write before a loss of power passed for a torn one

**Who found it.** The author of the fix of [2352](2352-damage-passed-for-a-torn-write.md), which left it.

**How it showed.** The power failed, and took the last marks. The last write was then damaged, or the whole end of the log since the last mark that was synced. The disk passed for intact. If that befell every holder of a commit, and no witness knew of it, the commit was lost.

**The cause.** The same bytes are on the disk if the power failed during that write, when nobody was told of it.

**The fix.** The mark that follows a write with submissions is synced before the write is reported. Taking both cases for damage would make an ordinary loss of power need an operator.
Entries without submissions keep their single sync. They only move time on, which the next leader does too.

**Which test shows it.** `after_a_loss_of_power_damage_to_the_very_last_write_is_noticed` failed without the fix.

**What it cost.** Each such write takes two syncs in place of one, so the disk's part of a trade's wait doubles. One sync took 3 ms on a very busy machine. The effect on a whole ledger was not measured. No format changes.

The marks of the other disks now outlive a loss of power more often too. In `two_survivors_that_run_on_from_snapshots_lose_no_commit_if_the_clocks_of_one_show_it` they show that two replicas of three are old,
so the log halts, as the manual says. That test had relied on their loss. It now requires the halt, and still that the commit is kept.

That halt is a stated limit, by [the proof](../what-no-rule-can-tell-apart.md#3340-two-ghosts-among-three).
