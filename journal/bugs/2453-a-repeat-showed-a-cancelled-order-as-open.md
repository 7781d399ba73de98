# 2453: a repeat showed a cancelled order as open

**Found by** an independent, model-run test of the clients.

**How it showed.** A client cancelled an offer, moved to a twin that lagged, repeated `make_offer`, and was told that the offer was open.

**Cause.** A replica answers a repeat from what it has read, and no library compared the offset of that answer with what it had seen.

**Fix.** All three libraries now send a change again if its answer is from before what they had seen, unless it is a trade's outcome. A read
barrier in the node was rejected, since it would cost every repeat a round trip and do nothing for released nodes.

**Test.** `neither_a_repeat_nor_the_offset_is_from_before_what_the_client_has_seen` in `crates/harbourline/tests/api/lagging.rs` failed
before, and passes. The tester's script holds. Python and Java each have such a test, which failed too.

**Cost.** A change at a twin that lags is answered only once that has caught up with the client.
