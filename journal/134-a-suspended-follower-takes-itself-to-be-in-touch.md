# Bug 134: a follower whose machine was suspended takes itself to be in touch (open)

**How it showed.** On the cores. One follower's machine was suspended for five seconds, during which the other two made a commit. The leader then died, the other follower was put back to a snapshot of its memory, and the first woke.
The two elected a leader that lacked the commit, and asked no witness. With the object store away, they served new commits in its place. With the store there, they halted with `LOG_LOST` before they had served any.
Either way the log was still halted with `LOG_LOST` after the old leader had come back with its disk whole. With a mere pause in place of the suspension, the two waited, and nothing was lost.

**What causes it.** The fix of [121](121-a-snapshot-with-memory-votes-at-once.md) rests on the replica that knows that it has been out of touch. It measures that by its monotonic clock (`consensus/contact.rs`), which stands still in a suspended machine.
So one suspended replica is enough. A hypervisor that suspends one machine while it puts another back is not far-fetched.

**What is left to try.** No fix has been tried. A replica whose wall clock has stepped ahead of its monotonic clock could count as out of touch, much as a leader already notices that in [291](291-time-stays-behind-after-a-suspension.md).
That leaves a machine whose wall clock is also behind when it wakes, for which the remedies of [135](135-a-snapshot-that-no-witness-contradicts.md) would serve. Meanwhile, boot a sequencer from a snapshot's disk, and never from its memory.

**Which test shows it.** `a_follower_that_was_suspended_elects_nobody_with_a_machine_that_runs_on_from_a_snapshot`, in `sequencer/src/tests/reverted.rs`, which is expected to fail.
