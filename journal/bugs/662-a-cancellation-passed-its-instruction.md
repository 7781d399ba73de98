# Bug 662: a cancellation passed the instruction that its own node was keeping back

**How it showed.** It was found by reading the fix of [bug 370](370-a-burst-holds-up-other-trades.md), and reproduced on the cores. A client gave up waiting for `Instruct`, whose coordinator's node lagged, and cancelled at the same replica.
It was told `UNKNOWN_INSTRUCTION`. The instruction was then sequenced, and could settle.

**What caused it.** Since 370, a node keeps back what a reader has no room for while the rest goes on. The cancellation's read barrier is for the node alone, so it passed the instruction.

**How it was fixed.** A cancellation sends its barrier only once the outbox has nothing with that instruction's tag (`participant/src/commands/cancellation.rs`).

No other read was stale. `Instruct` is answered only once it is in the log, so a barrier passes nothing that has been acknowledged. The other barriers wait for the registry or for the log's time, and not for the node's own sends.
An `Instruct` that has no answer may also be on its way to the node, be held there, or be at the other replica. No node can order a cancellation after those, so a client repeats it until it is answered.

**Which test shows it.** `a_cancellation_does_not_pass_the_instruction_that_its_node_keeps_back_for_a_slow_coordinator`, in `simulator/tests/waiting.rs`. `work_that_is_kept_back_for_a_reader_is_known_to_be_on_its_way_and_held_up` checks the real outbox.

**What it cost.** Such a cancellation waits until the instruction has been sequenced or its send has lapsed, which takes 10 s at most. It cannot settle before then.

**A second reader** looked for the same with mandates, by reading. A grant that a revocation has passed is not sequenced as it was sent, since the log takes only one change after each.
