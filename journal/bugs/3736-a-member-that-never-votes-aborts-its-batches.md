# 3736: a member that never votes aborts its batches

**Who found it.** It is one of the cases of 2032.

**How it shows.** A member stays in touch and never votes. Each batch that needs it is aborted, with the trades of others that are in it.

**The cause.** A batch has one verdict, and its abort names nobody.

**Why it was left.** Each node has reserved only its net debit over the whole batch, so no part can commit on the same votes. The rest must be a new batch, and the agent is not told whose vote was missing.

With an honest agent the others are delayed and not stopped, since hosts try their links in turn. On the stage a ring settled after 29 s where it takes about two, because a trade's rest doubles with each batch, up to 32 s. That rest is what keeps a hostile agent from holding a trade out of gross settlement.

**The fix.** [The mediator tells the agent who did not vote](../a-batch-names-its-absentees.md), and the agent keeps that member's trades apart.

**Which test shows it.** `a_member_that_never_votes_holds_up_no_trade_of_others` and `only_the_agent_is_told_whose_vote_a_batch_lacked`. The earlier test had a hostile agent that sent one batch and no other, so no fix could have passed it.

**What is left.** Such a member aborts one batch each time that its pause ends. Only a batch can show whether it votes again, and only the others' trades can make that batch, so some trial is unavoidable.
What it costs them is their rest. A side that is short has nothing to lose from a batch, so the rest could be kept for sides that have become funded. That changes what a host promises against a hostile agent, and was not tried.
`a_member_that_never_votes_aborts_a_trade_of_others_only_once` shows it, and is expected to fail.
