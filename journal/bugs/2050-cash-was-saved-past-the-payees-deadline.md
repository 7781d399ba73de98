# 2050: cash was saved past the payee's deadline

**Who found it.** An independent, model-run test of `85bf3a9d`.

**How it showed.** A funded payment expired while its node saved the cash for a batch.

**The cause.** The book went by the party's own deadline, and kept the cut-off that it had first seen.

**The fix.** Saving, pauses, deferrals and repeats all go by `MatchState::last_chance`. A new calendar has the deferred payments placed again. Bug 2051 covers the times that a side does not hear of.

**Which test shows it.** `cash_is_not_saved_past_the_payees_deadline_or_a_cut_off_that_is_brought_forward`. Without the fix it fails at its first case.

**What it cost.** A few point reads when a payment is placed.
