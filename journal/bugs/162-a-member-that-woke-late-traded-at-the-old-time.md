# Bug 162: a member that woke later than the sequencers traded at the old time

**How it showed.** It was found by reading the fix of [bug 291](291-time-stays-behind-after-a-suspension.md), and then shown in a test. Every machine had been suspended for an hour, and the member woke 2.7 s after the sequencers.
Its submission was stamped an hour in the past, though every clock was right, and the time stayed behind.

**What caused it.** The leader waited 3 s for members to dial again, and went on if none had. A member that woke just before that still had its connection, and had no reason to dial.

**How it was fixed.** A member whose wall clock has moved says so [before it sends anything else](161-a-denied-suspension-was-never-made-up.md), and the first member that is heard stops the log until the question is settled.
A replica whose clock has stepped now also wants a fresh answer from a majority if it had not yet begun to lead.

**Which test shows it.** `nothing_is_stamped_at_the_old_time_for_a_member_that_wakes_later_than_the_sequencers`, in `sequencer/src/tests/ordering.rs`, which failed before the fix.

**What it cost.** Nothing more than the fix of 161.

**A second reader** found by reading that every submission leaves through the turn that tells the clock first, and that a mediator which wakes alone is no witness. Nothing more was found, and nothing was run.
