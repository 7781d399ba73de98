# 3903: a retried release freed an instruction that was given again

**Who found it.** An independent, model-run test of the fixes to the core.

**How it showed.** An instruction on hold, its release and a second hold were all lost with the log. It was given again, and a retry of the release lifted its hold.

**The cause.** The fix of 3602 took lost revisions again only for what the resumed log had, and forgot the ids of lost changes.

**The fix.** From format 6, each lost change is entered in the resumed log, whether or not that has its subject (`participant/src/core/recovery/lost_changes.rs`). What is given again begins at its last revision, and on hold if it was. A lost id gets `ID_CONFLICT` if it would undo a hold or a deadline that has followed it, in either history. Refusing every lost id was rejected, since clients are told to repeat what was lost.

**Which test shows it.** `no_retry_of_a_lost_release_lifts_a_later_hold_even_if_all_was_lost_and_given_again`, `a_lost_release_can_be_given_again_under_its_id_unless_a_new_hold_has_come` and `a_lost_extension_that_has_only_an_id_does_not_undo_the_deadline_that_followed_it` failed without the fix.

**What it cost.** A second line in the journal of retractions for each change, a notice for each lost one, and a look-up for each new offer or instruction with a settle-by time. It waits for format 6.
