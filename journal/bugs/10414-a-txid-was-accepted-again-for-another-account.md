# 10414: a TxId was accepted again for another account

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A custodian instructed from `client-7`, and sent the same `TxId` from `client-8`. That was accepted as a repeat, and `client-7`'s bonds were delivered.

**The cause.** A repeat was known by a hash of the `Instruction`, which has no own account.

**The fix.** A repeat reads the offer anyway, to give its status. It now also compares that offer's account with the one that the message names. Putting the account into the hash would have mended no note that is already stored.

The check of a hold's or a cancellation's sub-account now shares that comparison. It had answered `SAFE` for any failed read, so also for an expired token and for an unknown `TxId`. The first now waits, and the second gets `NRGN`.

**Which test shows it.** `a_txid_is_taken_for_no_other_account_than_its_first`.

**What it cost.** Nothing.
