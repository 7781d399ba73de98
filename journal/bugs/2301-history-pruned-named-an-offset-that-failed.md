# 2301: `HISTORY_PRUNED` named an offset that failed

**Found by** an independent, model-run test of the API.

**How it showed.** A stream from the `earliest_offset` that it had been told failed again, once for each party and kind of news.

**Cause.** Each of those named the end of its own pruned rows, and the first error was passed on.

**Fix.** The error names the latest of them all. The node's horizon would have been simpler, but can be later than need be.

**Test.** `a_stream_can_begin_at_the_earliest_offset_that_its_refusal_names` in `crates/harbourline/tests/api/listings.rs` failed before,
and passes. The tester's script holds.

**Cost.** Up to three reads for each party of a stream that is refused.
