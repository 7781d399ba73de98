# 3466. A grant conflicted with a revocation that had been answered

**Found** by an independent, model-run test of changes and clients.

**How it showed.** A program revoked a mandate and then granted it afresh without `as_of`. The node's link had slowed by 50 ms, and the grant got `ID_CONFLICT`.

**The cause.** The start of the call was reckoned only from delays, and not from the offset that the node had read when it arrived.

**The fix.** Changes of mandates start from that offset, as amendments do.

**Since then** a node [dates no call](../judging-a-change.md). A grant after a revocation must give `as_of`, so this bug's script and its test went with the reckoning.
`a_revocation_that_its_caller_has_seen_stops_no_grant_whatever_else_has_changed` has what is left of them.

**What it cost.** Nothing.
