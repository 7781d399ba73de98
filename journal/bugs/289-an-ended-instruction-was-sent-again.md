# 289: the repeat of an instruction that had ended was sent again and again

**How it showed.** It was found by reading the fix of [201](201-a-repeat-said-refused-of-a-commit.md), and then shown in tests. A client repeated an instruction that had expired, with a span of an hour.
The node said `REFUSED`, and the library sent it again. By the code it would have gone on for the whole span, so the command line would have ended in `UNAVAILABLE` and never shown the outcome.

**What caused it.** The libraries passed a refusal on only once the node had read through the whole span. But an instruction that is recorded as ended is refused at once, whatever time the repeat gives.

**How it was fixed.** A refusal that comes before the send's own deadline cannot be due to that deadline, so both libraries pass it on.

**Which test shows it.** `a_repeat_of_an_instruction_that_has_expired_is_refused_at_once_whatever_its_span` in `harbourline/tests/api/lagging.rs`, and Python's
`test_an_instruction_that_has_expired_is_refused_without_another_send`, failed without the fix.

**What it cost.** Nothing.
