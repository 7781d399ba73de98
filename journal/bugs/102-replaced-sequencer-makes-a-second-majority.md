# Bug 102: a replaced sequencer made a second majority

**How it showed.** A replica was moved while its old machine was only frozen. That machine woke, each of the two processes made a majority with one other
replica, and cash was paid twice (`checks/breaches/102-replaced-sequencer-makes-a-second-majority.py`).

**What caused it.** Peers dial the old address beside the new, and every message handed over the current pass. So the old process counted again as soon as it was reached.

**How it was fixed.** Every message names the run of its sender, and a replica hears one run of each peer: the one that last claimed the seat with a question of the
restart rule's first round. A replica that restarts has forgotten which that is, so it joins only if all the others name the same runs. A process that is told that
another has its seat ends with `SEQUENCER_REPLACED`. The new address also has a head start, and a connection is dropped once its peer is known to have moved.
`models::runs` checks the rule, and finds two majorities without any one of its four parts.

**Which tests show it.** `the_old_process_makes_no_second_majority_and_ends` and `a_replica_that_restarts_and_reaches_the_old_process_does_not_count_it`, in the
sequencer's crate. Both failed before the fix, and the script now holds.

**What it cost.** Each message between replicas is up to ten bytes longer, and a start takes one more round trip. An old machine that is started again takes the seat
back, as a replica with an old disk, so it must be taken out of use.

**A case that the fix missed.** One of five replicas is retired, replaced and reinstated, and its old process wakes. The orders that it had missed sent it through the restart rule, in which it claimed the seat back
from its successor. A run that has once joined now claims only a seat in which no other is heard. `the_old_process_does_not_take_back_a_seat_that_was_retired_and_reinstated` failed before that.
`harbourline run` also started a process again that had ended with `SEQUENCER_REPLACED`, which is [bug 368](368-a-replaced-sequencer-is-started-again.md).
