# Bug 244: a fork with a slow clock leaves a segment that stops the archive (open)

**How it showed.** In the steps of [139](139-a-fork-with-a-slow-clock-names-too-early-an-offset.md), on the cores. The object store had a segment of the branch that was given up. A minute after the order, the leader still raised `ARCHIVE_FAILING`,
and said that this segment belongs to another log. By reading, nothing ends that, the order is never said to have succeeded, and new trades stop once the backlog is full.

**What causes it.** By reading, `set_aside_abandoned` (`archive/ends.rs`) clears only the stretch of the segment in which the log was resumed. The kept branch ran for longer than the other, so they part in an earlier segment, whose name both have used.

**What is left to try.** No fix has been tried. An upload could set aside any segment in its way whose epoch the resumed log has given up. No remedy for an operator has been run.

**Which test shows it.** `the_archive_works_again_after_a_fork_with_a_slow_clock`, in `sequencer/src/tests/resumption.rs`, which is expected to fail.
