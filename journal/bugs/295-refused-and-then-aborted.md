# Bug 295: a coordinator was told `REFUSED`, and then `ABORTED`

**How it showed.** It was found by reading the fix of [bug 292](292-cancelled-instruction-was-not-refused.md). A cancellation overtook the coordinator's own attempt, and the settle-by time passed while that was in flight. `GetTrade` said `REFUSED`.
The issuer had not been told of the cancellation, and rejected the attempt with `LOT_LABEL_TAKEN`. The coordinator then got an update, and `GetTrade` said `ABORTED`. That broke promise C2. Nothing moved.

**What caused it.** Since 292, such an attempt does not stand in the way of `REFUSED`, as it cannot commit. But an abort with that reason, or that of the hundredth attempt, still became the outcome of the id.

**How it was fixed.** At the coordinator's node, an attempt that aborts after the coordination has ended gives its id back like any other, and makes no update (`participant/src/core/apply.rs`).

**Which test shows it.** `an_attempt_that_a_cancellation_overtook_gives_its_coordinator_no_outcome_after_refused` in `simulator/tests/waiting.rs`.

**What it cost.** A side at another node is still shown that abort, as its own instruction has failed by it, while the coordinator is told `REFUSED`. A side at the coordinator's node waits until its time is up.

**A second reader** went through each way in which an attempt ends, and each in which a coordination does. One was left, an expiry that the core has yet to come to. That is [bug 666](666-refused-and-aborted-behind-many-expiries.md).
