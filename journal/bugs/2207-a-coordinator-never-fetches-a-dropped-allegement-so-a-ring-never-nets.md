# 2207: a coordinator never fetched a dropped allegement

**Who found it.** An independent, model-run test of offers, dates and netting, on `85bf3a9d`.

**How it showed.** A venue was told for good that a bank had yet to instruct, and a balanced ring was never netted.

**The cause.** The allegement had found no room. A coordinator's recall fetched only releases, and a side that is short has none.

**The fix.** A side that is recalled alleges again. That counts towards the limit on recalls.

**Which test shows it.** `a_coordinator_fetches_the_allegement_of_a_short_side_that_it_had_no_room_for`, in `simulator/tests/agreement.rs`, failed without the fix.

**What it cost.** It needs format 6.

## It came back

**How it showed.** The script failed again on `1d234e7d`. On real processes the ring netted if only the trade in which bank-a receives was coordinated early, and not if only the other was.

**The cause.** The opt-in to netting rode on the allegement. A side whose release was on file was never recalled, and a receiver releases at once.

**The fix.** [No record is dropped](../one-record-for-each-side.md), so the recall alleges nothing any more. The test above went with it. `a_ring_nets_however_much_its_members_have_stored_at_a_late_coordinator` has this case.
