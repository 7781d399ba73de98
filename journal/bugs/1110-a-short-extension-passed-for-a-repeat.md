# Bug 1110: a short extension passed for a repeat

It is what was left of [952](952-a-changed-deadline-was-ignored.md).

**How it showed.** `instruct --settle-within 5s` and then `--settle-within 30s` both succeeded, and the instruction expired after 5 s.

**What caused it.** The node knows only how much time was left when the first call reached the log. The clients allowed 30 s for that way, whatever the span.

**How it was fixed.** The allowance is a third of the span, at least 1 s and at most 30 s. So an extension by more than half is refused, unless it is under a second.
A tenth would have refused the honest repeat of a 30 s call that had met an election. Storing the span would be exact, but changes two notices and a row that is never pruned.

**What is left.** A smaller extension still passes, and the command prints the time that stands. The repeat of a call that lost over a third of its span gets `ID_CONFLICT`, with the time to give.

**Which test shows it.** `an_extension_of_a_short_span_does_not_pass_for_a_repeat`, in the Rust client and in Python, failed without the fix.
