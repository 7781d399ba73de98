# 2415. A hold took effect again after its release

**Found** by an independent, model-run test of the connectors.

**How it showed.** The gateway gave up on a twin that was cut off, and held and released at the other. When the network came back, the first twin carried the holds out again.

**The cause.** A hold may not be refused, so it named no revision, and it had nothing else by which a copy could be known.

**The fix.** Every try of one request gives the same `change_id`, also after a restart, and [the rule for changes](2010-a-retried-release-lifted-a-later-hold.md) takes it once.

**Which tests show it.** `a_late_copy_of_a_release_or_a_hold_succeeds_and_changes_nothing` and `an_id_outlasts_hundreds_of_other_changes`, in `simulator/tests/late_changes.rs`.

**What it cost.** One more field in a stored task, which an earlier build ignores.
