# 10707: a sub-account with a party's name was refused

**Who found it.** An independent, model-run test of outside specifications.

**How it showed.** A custodian had named a sub-account after a client that is a party too. A copy of the gateway's own sese.028 was rejected. If the two shared a BIC, it instructed for the client's main account.

**The cause.** A `SfkpgAcct` was looked up as a party first, and a mismatch ended the search. And an account whose full name does not fit was written as a BIC with its own name, even if that BIC names several parties.

**The fix.** The search goes on to the other ids. A party that shares its BIC is written by its name wherever its account's id lacks that. Reading cannot mend this half: a shared BIC beside a party's name means that party's main account.

**Which test shows it.** `an_allegement_names_a_sub_account_so_that_a_copy_of_it_matches`.

**What it cost.** A counterparty's BIC beside another party's name was rejected with `ICAG`. It now names a sub-account, as any other name does, and waits unmatched.
