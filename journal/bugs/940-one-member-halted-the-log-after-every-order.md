# Bug 940: one member could halt the log again after every order

The fix of [810](810-a-branch-that-was-started-twice.md) caused it, and a second reader of that fix found it.

**How it showed.** On the cores, the real disks were kept after a fork, and the archive had the other branch, which had been started twice. A member of that branch came back before the archive had heard of the order.
The log halted, and did so again after each of three more orders.

**What caused it.** Since 810, a position that does not show its fork is content only with an order that sends clients back to the ledger's first offset. But an order went by the archive's list of epochs if it could, and so named the same later offset each time.

**How it was fixed.** If an earlier order has given such a position up already, the next sends clients back to the first offset (`replica/rivals.rs`). So the second order is the last.

**Which test shows it.** `one_more_order_is_enough_for_a_member_of_an_archived_branch_that_was_started_twice`, in `sequencer/src/tests/forks.rs`, failed without the fix.

**What it cost.** The second order has the [cost of 913](913-a-deposed-leaders-offsets-are-never-in-doubt.md), although the archive knew where the branches had parted.

**A second reader** found, by reading, that the fix voids and doubts nothing more, and that the second order is enough for that position.
