# 6200: a count of resumptions came again

**Who found it.** A try of a lead in [a review](../reviews/review-compact-messages-and-the-pipeline.md): that after `resume-log`, a renumbered name may show an aborted leg to the wrong party.

**What the try showed.** Two histories had added two parties at one host in opposite orders. A trade was sealed in one, with a leg that its submitter's node could not see, and sent in the other. **The party that now had the number was shown nothing.**
But the trade was sent, where it should have been refused and sealed again. That is what [2031](2031-a-renumbered-name-made-an-honest-trade-malformed.md) had fixed.

**The cause.** That fix compares how often the log has been resumed. If a resumption is itself lost, both histories have the same count.

**The fix.** The number that a node gives out now comes from the resumption's random ticket.

**Which test shows it.** `no_party_is_shown_a_leg_of_another_after_a_resumption_has_itself_been_lost`. Without the fix it fails on the refusal alone. It has one leg in one shape, and so is no proof that no leg can be shown.
