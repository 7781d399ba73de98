# 2905: fresh keys from a lagging twin refuted a genuine receipt

**Found by** an independent, model-run test of privacy and consent.

**How it showed.** After a rotation, a replica that was cut off gave out the old public keys, and `verify` called a genuine receipt false.

**Cause.** `GetPublicKeys` answered from whatever the replica had read.

**Fix.** The node catches up first, which serves every client.

**Test.** `a_replica_that_hears_nothing_from_the_log_decides_nothing` in `crates/harbourline/tests/api/names.rs` pauses the sequencers.
Before the fix, `public_keys` answered. The tester's script holds.

**Cost.** The call takes a round trip to the log, and fails while the log is down.
