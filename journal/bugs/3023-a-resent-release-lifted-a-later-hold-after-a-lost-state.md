# 3023. A resent release lifted a later hold after a lost state

**Found** by an independent, model-run test of the connectors.

**How it showed.** The gateway lost its state, and a queue delivered an answered release again. It lifted a later hold.

**The cause.** Only the gateway's own table knew the message as a repeat.

**The fix.** The gateway derives the `change_id` from the message's id, and [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md) leaves the revision out of a change's identity.

**Which tests show it.** `a_late_copy_of_a_release_or_a_hold_succeeds_and_changes_nothing` in `simulator/tests/late_changes.rs` repeats an id with a newer revision.

**What it cost.** Nothing beyond the rule itself.
