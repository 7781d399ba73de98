# 8203: a sequencer could revive a lapsed proposal

**Who found it.** [A reading](../reviews/review-tests-freezes-and-the-bookkeeper.md) of the fix of 2001. No release had it.

**How it would show.** A hostile sequencer makes up the record of a resumption, and orders a fully signed proposal that has lapsed, followed by an early first offset. Every reader takes it.

**The cause.** Readers waived the lapse on the sequencer's word alone.

**The fix.** First offsets are gone. The record carries the governors' signed order, which renews the signatures that held at the offset that it names, until its own lapse. Leader and readers apply that one rule of `Charter`.
An order of a single governor now holds for a day, and not for ever. [The entry](../members-hand-back-lost-changes.md#who-may-waive-a-lapse) has the options, and what a sequencer can still do.

**Which test shows it.** `only_the_governors_order_renews_a_lapsed_proposal_and_only_as_far_as_it_says`, in `commit/src/roster.rs`. It fails if a reader waives the lapse after any record, as it did.
