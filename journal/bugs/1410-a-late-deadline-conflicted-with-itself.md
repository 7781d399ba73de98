# Bug 1410: a deadline that passed on its way conflicted with itself

**How it showed.** In seed 75000000443, a party's only amendment, for an earlier deadline, got `ID_CONFLICT`: "The revision is 1 and not 0, so nothing was amended." It had in fact ended the instruction.

**What caused it.** It asked for 2.78 s, and was sequenced at 3.23 s. A deadline is never stored in the past, so the record had 3.23 s. The call saw the next revision with a deadline other than its own,
and took that for somebody else's amendment. Usually the instruction has expired by then, and the answer is `TOO_LATE`. Here an attempt kept it in flight. Offers had the same fault.
The first suspect was the new rule for amendments that others overtake, but that has another message and needs two revisions.

**How it was fixed.** Once the stored deadline has passed, an amendment that is not met waits for the attempt whatever the revision, and then gets `TOO_LATE`, as it always did without `if_revision`.
Answering with success would be wrong, since the attempt may have begun after the deadline that was asked for, and may commit.

**Which test shows it.** `a_deadline_that_passes_on_its_way_during_an_attempt_does_not_conflict_with_itself`, in `simulator/tests/controls.rs`, failed without the fix for instructions, and without that for offers.
