# Bug 666: `REFUSED` could still be followed by `ABORTED` when many instructions ended together

**How it showed.** It was found by attacking the fix of [bug 295](295-refused-and-then-aborted.md). A coordinator shortened its own time while its attempt was on its way, and 1,100 other instructions ended at that time. `GetTrade` said `REFUSED`, and then `ABORTED` with `LOT_LABEL_TAKEN`. Nothing moved.

**What caused it.** An answer goes by the instruction's time, but the fix went by its stored state. The core spreads expiries out, so it had not yet come to this one when the attempt aborted.

**How it was fixed.** The abort goes by the time too (`participant/src/core/apply.rs`).

**Which test shows it.** `an_attempt_that_comes_after_the_coordinators_time_gives_it_no_outcome_after_refused`, in `simulator/tests/waiting.rs`.

**What it cost.** Nothing.

**A second reader** compared the abort's test with that of the answer, by reading. Both ask the same function, and an abort comes later than any offset at which `REFUSED` was said.
