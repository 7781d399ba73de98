# 2407: two feeds doubled a balance

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** Two feeds with `--all` got a token that added a party with 1,000. `balances` then said 2,000 for good.

**The cause.** Taking a party on leaves the offset as it is, so the compare-and-set of the offset let both feeds through.

**The fix.** Every transaction also compares the feed's parties with those for which its rows were read. A feed that finds a gap recorded twice takes
the second out, and adds that party's balances up again from `movements`.

**Which test shows it.** `a_party_is_taken_on_once_by_feeds_that_race_for_it`, and
`a_balance_that_two_feeds_of_an_earlier_release_doubled_is_repaired`.

**What it cost.** One more query in each transaction of a feed with `--all`.
