# 7300: a cancelled coordination was told of a mismatch

**Who found it.** [The model-run check of the promises under format 7](../reviews/review-promises-under-format-7.md).

**How it showed.** A coordination without a settle-by time went straight to the log as a request, and its cancellation overtook it. Nothing moved, but `Coordinate` was told of an abort with `INSTRUCTION_MISMATCH`. The manual promises `CANCELLED`.

**The cause.** The call looked at the coordinator's own record only if the log had no request under the id.

**The fix.** It looks at that record first. One that is cancelled was so before any verdict, and stays so, which keeps the answer the same for every repeat. The sides still see the abort.

**Which test shows it.** `a_coordination_whose_only_attempt_its_cancellation_overtakes_is_told_that_it_is_cancelled`.
