# 10006: a cancellation that crossed its own coordination was not told

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** A coordinator cancelled before its replica had read its coordination. A third side stayed pending until its own deadline, and kept its cash from a funded payment.

**The cause.** The call picks the recipients from its snapshot. The core then ended the coordination too, and told nobody else. [9804](9804-a-cancellation-before-the-coordination-was-not-passed-on.md) had mended only the other order.

**The fix.** From format 8, the core owes the cancellation to the parties that only the later of the two roles names, if that role is under 10 s old. No message is sequenced later than that after its snapshot. It covers an instruction that crosses the cancellation of a coordination, and a cancellation that went to its own node alone.

**What it cost.** A node's own copy of the record does not name the other nodes' parties, so the core cannot tell whether they were told. Within those 10 s such a side may be told twice, which changes nothing.

**Which tests show it.** The script 10006, and `a_cancellation_that_crosses_its_own_coordination_reaches_every_side`.
