# Bug 2650: a twin that was busy repeating was taken for absent

**Who found it.** An independent, model-run test of size, load and limits.

**How it showed.** After `resume-log`, one replica had 15,000 revocations to make again. After 20 s its twin withdrew all of the member's mandates and open instructions.

**What caused it.** Each grantee took a round trip through the log. The twin's patience ran from its own account, although it was reading those repetitions.

**How it was fixed.** One change now takes about 1,000 pairs of a grantor's (`participant/src/core/recovery/retractions/repetition.rs`). That alone would only move the limit, so the patience also begins again with each retraction that the twin reads (`lost_history.rs`).

**What it cost.** A twin that dies while it repeats is given up 20 s after its last repetition.

**Which tests show it.** `a_twin_that_is_still_repeating_is_not_taken_for_absent` and `the_revocations_of_several_grantees_are_made_again_in_one_change` in `simulator/tests/hostile/withdrawals.rs`.
