# 3010: a lagging twin said that an issuer issues nothing

**Found by** an independent, model-run test of the core.

**How it showed.** `balances --as-issuer` failed with the final code `NOT_ISSUER` at a replica that had not read of the party's first instrument.

**Cause.** The party was known, so `look_up` did not catch up.

**Fix.** That of [2900](2900-an-import-issued-a-hundredth.md).

**Test.** `a_replica_that_hears_nothing_from_the_log_decides_nothing` in `crates/harbourline/tests/api/names.rs` pauses the sequencers.
It requires a retryable failure of this command. Before the fix it failed earlier, at `look_up`. The tester's script holds.

**Cost.** One round trip to the log.
