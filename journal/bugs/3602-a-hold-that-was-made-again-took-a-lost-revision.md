# 3602: a hold that was made again took a lost revision

**Who found it.** An independent, model-run test of changes and clients.

**How it showed.** A payment was held, released and held, and `resume-log` lost all three. A faithful retry of the release lifted the hold.

**The cause.** Revisions came back with the older log, so a number that a caller had seen could name another state. The fix of 3461 moved on by only one.

**The fix.** Every amendment is kept as a retraction, with the revision that it took. Before the node votes or answers, it amends until the resumed log has reached that revision. This needs no new message, so it works before `govern upgrade` too.

**Which test shows it.** `a_lost_hold_is_made_again_even_if_the_release_before_it_was_lost_too` and `a_hold_in_a_resumed_log_takes_no_revision_that_was_lost` failed without the fix.

**What it cost.** A release, an extension or a new priority is now written ahead and copied as a hold is. A resumption takes one trip through the log for each lost revision of the most amended instruction. The retry of a lost release gets `ID_CONFLICT`. Lost ids are not restored, so a raw release with a `change_id` and no `if_revision` is a new call after a resumption.

[3903](3903-a-retried-release-freed-what-was-given-again.md) has since closed that case.
