# 760: a node that had restarted showed a revocation before it had been kept

**How it showed.** The journal of [484](484-a-listing-showed-a-revocation-too-soon.md) named it, and real processes then showed it. A node was killed when its journal and its store had a revocation, and the object store did not.
After a start it listed the mandate as gone without waiting for the object store. A client would have relied on something that the loss of that disk and of the log could still undo.

**What caused it.** An answer waited only for the retractions that this run of the node had read. It does not read again what its store already has.

**How it was fixed.** After a start, such answers also wait until the node has given the object store what that lacks of the journal, or for 2 s from its first batch (`participant/src/node/mirror.rs`).

**Which test shows it.** `nor_does_a_node_that_has_restarted_between_its_journal_and_the_upload` in `harbourline/tests/recovery/retractions.rs` failed without the fix.

**What it cost.** In the first 2 s after a start, the calls of 484 can come one listing of the object store later, or at the end of those 2 s if it is away. Trades and balances do not wait.

**A second reader** found no call of 484 that passes the wait after a start, by reading. The test was seen to fail with the fix taken out.
