# 218: reconciliation stopped in silence

**How it showed.** It was found by reading, and then shown in a test. With 60,000 shared accounts of long names, a node's statement was too large to be submitted, so nothing was ever compared. No alarm said so, nor did one say that a peer had sent nothing.

**What caused it.** All the accounts that two nodes share went into one submission, and a comparison that did not happen was only ever thought of as put off.

**How it was fixed.** A statement is now a page of at most 8,192 accounts, which names the range that it covers and is compared by itself. A peer has as many places in the queue as the shared accounts
fill pages. A node counts its own rounds since a replica of each peer last had all its pages compared without a gap. At four rounds, and at least 15 s, it raises `BOOKS_UNCOMPARED`, and logs the peer.

**Which test shows it.** `accounts_that_fill_several_statements_are_all_compared_and_a_missing_page_is_noticed` in `simulator/tests/reconciliation.rs` got `TooLarge` with paging turned off.
`a_peer_that_sends_no_statements_raises_an_alarm_until_it_does` in `harbourline/tests/api/reconciliation.rs` never saw an alarm from the earlier build. Three pages, of 18,000 accounts in all, were later tried once on real processes. Every account was compared and agreed, and no alarm was raised. It took two minutes, so it is not among the tests.

**What it cost.** A statement has another format. There is a new alarm, which a member that is down for four intervals raises at all its peers. One silent replica of two raises none, as its twin speaks for the member.
