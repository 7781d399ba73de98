# 2302: a trade in flight was not listed

**Found by** an independent, model-run test of the API.

**How it showed.** After governance had shortened the timeout, `ListTradesInFlight` left out a trade that then committed.

**Cause.** The scan went back only by the present timeout.

**Fix.** It goes back by the longest that there has been, as a start of the node does.

**Test.** `a_trade_stays_listed_in_flight_after_the_timeout_is_shortened` in `crates/harbourline/tests/api/listings.rs` failed before, and
passes. The tester's script holds.

**Cost.** A ledger that once had a long timeout scans more tombstones.
