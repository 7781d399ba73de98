# Bug 1144: one flood raised the ledger's level

**How it showed.** On a busy machine, `trades_commit_during_a_flood_of_starts` once had an honest trade held for overload.

**What caused it.** This is by reading. A member's [level](../admission-levels.md) leaves out its heaviest other sender, but the ledger's did not. A flood that reached most readers moved their median delay.

**How it was fixed.** The ledger's level rises only if readers have a line without their heaviest other senders. There is no deterministic test yet, and goodput under overload has not been timed since.
