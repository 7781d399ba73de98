# 7400: a direct upgrade lost a confirmed cancellation

**Who found it.** [A model's reading](../reviews/review-the-changed-tests-of-format-7.md) of the tests that format 7 had deleted.

**How it shows.** A node without a twin had read the log again under format 5, and given a cancellation to no offer ([2607](2607-twins-diverge-and-a-cancelled-offer-settles.md)). After an upgrade straight to format 7, the offer settled.

**The cause.** Only the node's journal of retractions had that cancellation by reference. Format 6 compared the two at each start. Format 7 dropped the journal, and the comparison with it.

**The fix.** The comparison is now part of the upgrade (`legacy/missed.rs`). The roll call, which held up earlier offers only at members with twins, is taken at every member that has offers. A replica answers it only once it has read its old journal and that journal's copies, and the log has all that its store lacks.
Every replica merges such a notice towards the stricter, once, and names the offer in `OFFERS_DIFFER`.

It is stricter than format 6's repair in three ways. No offer can settle while the journal is being read. It compares with the revision as of the upgrade, so a later amendment hides nothing. And an offer that the journal has as ended is cancelled whatever its revision.

**Rejected.** Comparing at the upgrade's offset, inside the step: a replica that restores its twin's backup never takes that step, and the step cannot wait for an object store.

**Which tests show it.** `a_cancellation_that_missed_its_offer_when_the_log_was_read_again_is_named_and_made_again` on the stage, and `a_cancellation_that_only_the_journal_of_format_5_has_is_made_again` on real processes. No test has a copy in the object store: the saved clusters have none, and nothing writes one any more.
