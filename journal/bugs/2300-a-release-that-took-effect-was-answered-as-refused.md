# 2300. A release that took effect was answered as refused

**Found** by an independent, model-run test of clients' records against the promises.

**How it showed.** A replica read its own release and a later change of priority at once, and answered that nothing was amended. The payment then settled.

**The cause.** The call compared revisions at every look, before it asked whether its own notice was in the log.

**The fix.** Under [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md), it asks that first. Until format 6 the nonce can be forgotten, and a call that has sent then answers `UNAVAILABLE`.

**Which tests show it.** `a_release_that_sleeps_through_hundreds_of_amendments_does_not_lift_a_later_hold` in `simulator/tests/controls.rs`. It used to demand the false `ID_CONFLICT`.

**What it cost.** Nothing beyond the rule itself.
