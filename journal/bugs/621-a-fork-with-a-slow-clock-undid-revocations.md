# Bug 621: a fork with a slow clock undid revocations

**How it showed.** It was found by reading, while [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md) was being fixed. In the test, a mandate that had been revoked on the branch which was given up stood again on the resumed log.

**What caused it.** A node makes a revocation or a cancellation again if its offset is in a range that the sequencer lists as abandoned. Those ranges are gaps in the log's time. If a slow clock has had both branches use the same offsets, the lost ones are in no gap.

**How it was fixed.** A node now repeats all that lies between the first and the last of the ranges that it has yet to account for, in a gap or not. The sequencer lists a range for every order's offset, which is empty if that lies within an epoch.

**Which tests show it.** `a_revocation_is_made_again_though_the_resumed_log_has_used_its_offset`, in `simulator/tests/hostile/withdrawals.rs`, failed before the fix.
So did the last assertion of `an_order_after_a_fork_with_a_slow_clock_gives_up_nothing_that_both_branches_have`, in the sequencer's crate. No test runs the whole case on real processes.

**What it cost.** A node cannot tell on which branch it read a retraction. So after any fork it also repeats those of the branch that is kept, which revokes a mandate that was narrowed there, or revoked and granted again. No format has changed.

**What was left.** An offset that both branches had used was not refused with `OFFSET_ABANDONED`, and a receipt of it passed. That was [bug 626](626-a-lost-offset-that-the-kept-branch-has-passed.md).
