# Bug 1320: a hold was lost together with the upgrade

**How it showed.** A [second reading](../reviews/review-dates-and-controls.md) found it. An instruction is filed under format 4, the ledger is upgraded, and the party puts a hold on.
If `resume-log` then gives up the upgrade and the hold, the trade settles.

**What caused it.** The node tried to repeat the hold, and format 4 refused the amendment. Every refusal of a repetition was taken to mean that there was nothing left to take back.

**How it was fixed.** A hold or an earlier deadline that the format cannot express is repeated as a cancellation, as a narrowed mandate is repeated as a revocation.
Waiting for a second upgrade would keep the instruction, but the node could not vote until then. Offers need no such rule, since none can be older than the upgrade.

**Which test shows it.** `a_hold_or_an_earlier_deadline_that_is_lost_with_the_upgrade_is_made_again_as_a_cancellation`, in `simulator/tests/controls.rs`.
