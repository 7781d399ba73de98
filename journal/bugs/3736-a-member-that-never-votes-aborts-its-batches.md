# 3736: a member that never votes aborts its batches

**Who found it.** It is one of the cases of 2032.

**How it shows.** A member stays in touch and never votes. Each batch that needs it is aborted, with the trades of others that are in it.

**The cause.** A batch has one verdict, and its abort names nobody.

**Why it is open.** Each node has reserved only its net debit over the whole batch, so no part can commit on the same votes. The rest must be a new batch, and the agent is not told whose vote was missing. This was argued, and no fix was built.

With an honest agent the others are delayed and not stopped, since hosts try their links in turn. In `a_ring_settles_beside_links_whose_issuer_never_votes`, a ring settled after 29 s where it takes about two, because a trade's rest doubles with each batch, up to 32 s. That rest is what keeps a hostile agent from holding a trade out of gross settlement.

**Which test shows it.** `a_member_that_never_votes_holds_up_no_trade_of_others_in_its_batch` is expected to fail.
