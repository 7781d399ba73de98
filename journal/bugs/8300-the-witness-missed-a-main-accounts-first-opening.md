# 8300: the witness missed a main account's first opening

**Who found it.** CI, in the seeds 78000000003, 18, 33 and 59. It was listed as a wrong answer of the product, and was one of the simulator.

**How it showed.** After a resumed log, an offer's instruction showed its party's main account as frozen, and the witness took that account for open.

**The cause.** A resumption freezes a main account whose state has ever been set, as the manual says. The witness learned the states from `account-changes`, where the first opening of a main account is no change.
It went unseen because keepers open such an account again at once. In these seeds a keeper's last call had been a closure that was refused, so it never did.

**The wrong guess** was a review of instructions that had missed one. But a status is assessed when it is read, so no review could have made it stale.

**The fix.** The witness notes each confirmed opening of a main account itself. That is stricter too: it would not have seen a debit of such an account between the resumption and its opening.

**Which test shows it.** `no_account_funds_another_no_frozen_one_is_debited_and_no_stranger_learns_a_name`.
