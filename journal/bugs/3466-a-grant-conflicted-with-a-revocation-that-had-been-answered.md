# 3466. A grant conflicted with a revocation that had been answered

**Found** by an independent, model-run test of changes and clients.

**How it showed.** A program revoked a mandate and then granted it afresh without `as_of`. The node's link had slowed by 50 ms, and the grant got `ID_CONFLICT`.

**The cause.** The start of the call was reckoned only from delays, and not from the offset that the node had read when it arrived.

**The fix.** Changes of mandates start from that offset, as amendments do.

**Which tests show it.** Its script, and `a_bare_grant_has_seen_all_that_its_replica_had_read_when_it_arrived` in `simulator/tests/late_changes.rs`. That test needs the fix to compile, so it was not seen to fail.

**What it cost.** Nothing.
