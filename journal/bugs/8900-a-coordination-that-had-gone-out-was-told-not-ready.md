# 8900: a coordination that had gone out was told `NOT_READY`

**Who found it.** The test that [8204](8204-checks-that-had-become-weaker.md) brought back. No release had it.

**How it would show.** A coordination rode to the log on its instruction, and the node then stopped serving. The instruction was answered `UNAVAILABLE`, and the coordination `NOT_READY`, which says that nothing was changed.

**The cause.** A rider is first polled when it is released. A first poll asks whether the ledger takes changes, and that question came before the rule for a call that may have gone out.

**The fix.** A call that was carried has begun, so it is not asked that.

**Which test shows it.** `a_coordination_is_in_doubt_if_its_instruction_is_given_up_after_taking_it`, in `participant-node`.
