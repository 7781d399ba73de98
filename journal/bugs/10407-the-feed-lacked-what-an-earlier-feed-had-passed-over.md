# 10407: the feed lacked for ever what a feed of format 6 had passed over

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** An issuer froze a holding between `govern upgrade` and the feed's replacement. `account_changes` never got it, and `gaps` was empty. Coupons of that time had no `event_id`, and offers no accounts or `common_id`.

**The cause.** The old feed moved `progress`. The new one filled in offers and events behind that offset, and nothing else.

**The fix.** `progress.checked_offset` says how far this release has seen the rows to be whole. Where it is behind, the feed fills in before it goes on:

| what | from | if the node has pruned it |
| --- | --- | --- |
| changes of accounts, and events | the node's lists | it prunes neither |
| `trades.event_id` | the memo of the payment's first leg, in SQL | the node is not needed |
| four columns of `offer_changes` | the stream, between the first and last row that lacks them | a row in `gaps` |

**What else was weighed.**

- The finder's remedy was to fill in when the table is made. Users of format 7 have the table already.
- A table of its own for the mark would outlast the restore of an earlier dump, and then vouch for rows that it never saw. A column of `progress` goes and comes with the offset.
- To skip the check on a ledger that was founded under format 7 is wrong: an old feed can run against that too.

**Which tests show it.** The script 10407, `accounts_and_events_that_a_feed_of_format_6_passed_over_are_filled_in` and `accounts_of_offers_that_were_passed_over_and_then_pruned_are_a_gap`.

**What it cost.** One column. The first start makes a call for each party, and reads its trades and offers once. That was not timed on a large database. A role that does not own `progress` does so at each connection, until the owner has run the feed. Offers from before format 7 keep their empty columns.
