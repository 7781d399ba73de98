# 2457: a token that may only act read memos

**Found by** an independent, model-run test of the clients.

**How it showed.** An amendment that changed nothing showed such a token an instruction's memos and an offer's price.

**Cause.** Every change answered with the whole status, and checked only the right to act.

**Fix.** Without the right to read, the answer to any change lacks legs, contracts, sides, allegements, attempts, obstacles and near misses,
and that to an amendment or a cancellation lacks an offer's cash.

A first fix left an offer's direction, counterparty, instrument and quantities, since the Rust library could not parse an offer without
them. They are now left out too, and the library marks such terms as withheld. The library and the command line of `85bf3a9d` report an
error to such a token, although its change has taken effect.

**Test.** `a_change_shows_a_token_that_may_not_read_no_leg_and_no_price` in `crates/harbourline/tests/api/listings.rs` failed before, and
passes. The tester's script holds.

**Cost.** A program that reads those fields needs a token that may read.
