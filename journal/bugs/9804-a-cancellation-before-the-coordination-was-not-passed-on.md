# 9804: a cancellation from before the coordination was not passed on

**Who found it.** [A model-run attempt](../reviews/the-end-of-the-known-wrong-answers.md#trying-to-break-each-cause) to break the sides' records on real processes. Format 6 has it too.

**How it showed.** In a chain of three, the coordinator had instructed, and its counterparty cancelled before it coordinated. The third side was never told. If that had a high priority it went on collecting, and its other, funded payments expired.

**The cause.** [The fix of 3204](3204-a-high-instruction-of-a-cancelled-trade-blocked-payments.md) passes a cancellation on when it is new among the coordinator's obstacles. This one had been new while the sides were not yet known.

**The fix.** From format 7, a coordination passes on what its coordinator's instruction has seen already. One that was filed under format 6 is not looked at again, so its sides must cancel for themselves.

**Which tests show it.** The script 9804, which broke three times of three without the fix, and `a_cancellation_from_before_the_coordination_is_passed_on`.
