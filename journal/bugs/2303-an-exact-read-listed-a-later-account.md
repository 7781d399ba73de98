# 2303: an exact read listed a later account

**Found by** an independent, model-run test of the API.

**How it showed.** A register at a past offset, `with_emptied`, gained a holder whose first bonds came afterwards.

**Cause.** An account that had nothing at that offset was taken for one that had been emptied.

**Fix.** It is listed only if its queue, its last change or an undo row shows that it had been used by then.

**Test.** `an_exact_read_lists_accounts_that_were_emptied_and_none_that_came_later` in `crates/harbourline/tests/api/listings.rs` failed
before, and passes. The tester's script holds.

**Lots.** An account that had only lots left no trace once its undo rows were pruned. From format 6, a row keeps its first use.
`an_account_that_had_only_lots_is_listed_as_emptied_once_their_history_is_pruned` failed without that.

**Cost.** One row for each account that begins with lots. One that began before `govern upgrade` has none, and nothing else has that offset. It
is left out if it lost its last lot before the history begins, and was used again after the offset.

What is left is now bug 4465.
