# 2461: one listing took another's page token

**Found by** an independent, model-run test of the clients.

**How it showed.** With a token of contracts, a listing of balances lacked its euros, and gave no error.

**Cause.** A token did not say which listing had made it, and decoding ignored what was left over.

**Fix.** A token ends with the listing's name and party, and for holdings with the instrument and `as_issuer`. They come last, so that an
earlier release can still read the token.

**Test.** `a_page_token_works_only_for_the_listing_that_made_it` in `crates/harbourline/tests/api/listings.rs` failed before, and passes.
The tester's script holds.

**Cost.** A token of an earlier release is refused, so a listing that spans a node's upgrade must begin again.
