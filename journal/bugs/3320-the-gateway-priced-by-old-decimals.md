# 3320: the gateway priced by decimals that were a second old

**Found by** reading the code for the kind of [2900](2900-an-import-issued-a-hundredth.md).

**How it showed.** Just after governance had changed the decimals of EUR, the gateway made or reported an offer with the old ones.

**Cause.** It kept each look-up for up to a second.

**Fix.** It forgets them whenever new work comes: a batch of requests, a batch of updates, or a statement.

**Test.** `crates/harbourline/tests/iso20022/decimals.rs` failed with the earlier binary, and passes. It can fail only if a round of it
takes under a second.

**Cost.** A round trip to the log for each name of each batch. This was not measured under load.
