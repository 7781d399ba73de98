# 3008: a page of offers at a lagging twin skipped rows

**Found by** an independent, model-run test of the core.

**How it showed.** The first page came from one replica, and the rest from a twin that lagged. Ten open offers were on no page.

**Cause.** The token had a number and no offset, and the twin lowered the number to what it had.

**Fix.** Every token has the offset of its page, and the replica reads that far first. Instructions and the registry had the same gap.

**Test.** `the_next_page_of_offers_skips_none_at_a_twin_that_lags` in `crates/harbourline/tests/api/listings.rs` failed before, and passes.
The tester's script holds.

**Cost.** A later page can wait for a twin.
