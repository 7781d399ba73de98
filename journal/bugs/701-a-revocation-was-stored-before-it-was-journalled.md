# 701: a revocation could reach the store and never the journal

**How it showed.** It was found by reading the fix of [484](484-a-listing-showed-a-revocation-too-soon.md), and then shown on real processes. A node's write to its journal of revocations hung, and the node was killed. After a restart the revocation was confirmed.
The log was then resumed from before it, and the grantee took 400 EUR. The node's disk and the object store were both whole.

**What caused it.** The core gave a batch to the store first, and the shell wrote the journal afterwards. Another thread could sync the store in between. After a crash the node then never read that batch again,
so neither the journal nor the object store ever had the revocation, and both still said that they were whole.

**How it was fixed.** The journal is synced before the store has the batch (`on_batch_with_journal` in `participant/src/core.rs`).

**Which test shows it.** `a_revocation_holds_though_its_node_crashed_before_the_journal_had_it` in `harbourline/tests/recovery/retractions.rs` failed without the fix.

**What it cost.** Nothing. It is the same sync, a moment sooner.

**A second reader** followed a batch that begins a hold, one that is read again, and a crash after each step, by reading, and found no way into the store that passes the journal. The upload after a restart was [760](760-a-restarted-node-showed-a-revocation-too-soon.md).

**Its test once failed by chance.** It moved the journal aside and then made a pipe in its place, and the running node began a new journal in between, as it should. The pipe now takes the journal's place in one rename.
Nothing else in the test has changed.
