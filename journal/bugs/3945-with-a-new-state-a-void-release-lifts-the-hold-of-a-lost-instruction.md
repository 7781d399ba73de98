# 3945: with a new state, a void release lifts a later hold

**Who found it.** An independent, model-run test of the latest fixes.

**How it showed.** A bank released a sale, and its desk then held it. The ledger gave up both, and the gateway lost its state. The release came again under its old id, and the bonds went.

**The cause.** Only the state knows a void release from a new one.

**The fix.** None has been attempted. The node would have to keep the ids of lost releases, also for an offer that it no longer has. Denying every release of such an offer would stop those that are meant.

**Which test shows it.** Its script, which is expected to fail.
