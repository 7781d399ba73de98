# 2457: a token that may only act read memos

**Found by** an independent, model-run test of the clients.

**How it showed.** An amendment that changed nothing showed such a token an instruction's memos and an offer's price.

**Cause.** Every change answered with the whole status, and checked only the right to act.

**Fix.** Without the right to read, the answer to any change lacks legs, contracts, sides, allegements, attempts, obstacles and near misses,
and that to an amendment or a cancellation lacks an offer's cash.

An offer's direction, counterparty, instrument and quantities are still shown. The Rust library, released ones too, cannot parse an offer
without them, and would report an error for a hold that had taken effect.

**Test.** `a_change_shows_a_token_that_may_not_read_no_leg_and_no_price` in `crates/harbourline/tests/api/listings.rs` failed before, and
passes. The tester's script holds.

**Cost.** A program that reads those fields needs a token that may read.
