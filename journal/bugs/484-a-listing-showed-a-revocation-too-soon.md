# 484: a listing showed a revocation before it had been kept

**How it showed.** The journal of [415](415-what-was-taken-back-counted-again.md) named it, and real processes then showed it. While the call that revoked or cancelled still waited for the object store, five other calls already showed its effect.
A client that had lost its answer, and looked there, would have relied on something that a disaster could still undo.

**What caused it.** The store shows a batch before the journal and the object store have its retractions, and only the call that made one waited for those.

**How it was fixed.** `ListMandates` and `ListInstructions` now wait in the same way. So do `GetInstruction`, a stream of changes, and a call that hands in an instruction, whenever they would show a cancellation.

**Which test shows it.** `no_other_call_shows_a_revocation_or_a_cancellation_before_it_has_been_kept` in `harbourline/tests/recovery/retractions.rs` named all five without the fix.

**What it cost.** Just after a revocation or a cancellation at their node, those answers come one upload later, and up to 2 s later when the object store has just gone away. Trades and balances do not wait.

**A second reader** found no other call that shows a party its own revocation or cancellation. But a store that shows a batch can also sync it, which was [701](701-a-revocation-was-stored-before-it-was-journalled.md).
And an answer could still come before the copy if the node had restarted between the journal and the upload, which was [760](760-a-restarted-node-showed-a-revocation-too-soon.md).
