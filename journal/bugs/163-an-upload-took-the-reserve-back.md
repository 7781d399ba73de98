# Bug 163: an upload took the archive's reserve back before pruning had used it

**How it showed.** It was found by reading the fix of [bug 304](304-full-archive-is-never-pruned.md), and then shown in a test. In a full archive, pruning gave up both objects of the reserve, and its copy was refused room all the same.
That went on round after round, until an upload happened to come at the right moment. New trades are refused meanwhile.

**What caused it.** Pruning gave an object up, and only then fetched what it had to copy, which takes a round trip for each segment. An upload that has been refused tries again four times a second, and fills the reserve first.

**How it was fixed.** Pruning fetches first, so that the copy follows the deletion at once. An upload can still come in between, but then the second object or the next round serves.

**Which test shows it.** `an_upload_that_keeps_trying_does_not_take_the_reserve_back_before_pruning_has_used_it`, in `sequencer/src/tests/damage.rs`, which failed before the fix.

**What it cost.** Nothing.

**A second reader** read the loop for a copy that has gone stale between the fetch and the upload, and found no new case: it is fetched afresh for each object of the reserve. Nothing was run.
