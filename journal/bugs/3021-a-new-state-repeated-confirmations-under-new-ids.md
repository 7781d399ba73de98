# 3021: a new state repeated confirmations under new ids

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Once the ledger had given up history, a gateway that lost its state repeated sese.025 and camt.054 under other ids.

**The cause.** Each id hashed a count of retractions that only the state had.

**The fix.** An id hashes how many lost histories may have had its offset, which the ledger's public keys say. That is zero for nearly all.

**What is left.** What an earlier release sent after a `VOID` has other ids than a new state gives it, until the node has pruned it.

**Which test shows it.** `a_new_state_repeats_under_the_same_ids_although_the_ledger_once_lost_history`.

**What it cost.** Nothing.

**Why that stays.** Those ids hash a count that only the lost state had, so nothing can give them again. 3427 is of the same kind.

What is left is now bug 4469.
