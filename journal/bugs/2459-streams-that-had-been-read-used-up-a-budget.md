# 2459: streams that had been read used up a token's budget

**Found by** an independent, model-run test of the clients.

**How it showed.** Of 80 streams of one token, about 64 caught up. The others got nothing while those stayed open, although nothing was
unread.

**Cause.** A stream was charged for its largest batch until it ended, since tonic's buffers, and those on the way to JSON, stay that large.

**Fix.** Each batch of updates now has its own allocation and bypasses both buffers, and is charged only until it is written. To lower the
count alone would have left the memory unbounded. An exchange keeps its buffer, and so its charge.

**Test.** `streams_that_have_been_read_leave_the_budget_to_others` in `crates/harbourline/tests/api/unread.rs` failed before, and passes.
The tester's script holds.

**Cost.** One allocation for each batch. Neither speed nor resident memory was measured.
