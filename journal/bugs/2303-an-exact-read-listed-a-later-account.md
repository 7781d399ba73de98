# 2303: an exact read listed a later account

**Found by** an independent, model-run test of the API.

**How it showed.** A register at a past offset, `with_emptied`, gained a holder whose first bonds came afterwards.

**Cause.** An account that had nothing at that offset was taken for one that had been emptied.

**Fix.** It is listed only if its queue, its last change or an undo row shows that it had been used by then.

**Test.** `an_exact_read_lists_accounts_that_were_emptied_and_none_that_came_later` in `crates/harbourline/tests/api/listings.rs` failed
before, and passes. The tester's script holds.

**Cost.** No row says when an account was first used. So an empty one is left out if it had only lots, lost the last before the history
begins, and was used again after the offset.
