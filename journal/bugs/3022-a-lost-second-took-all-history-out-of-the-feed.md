# 3022: a lost second took all history out of the feed

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A feed with `--all` took a party on, and the ledger gave up those seconds. Every row of every other party went to `abandoned`,
although the node had pruned them.

**The cause.** A late party's gap begins at zero. A gap cannot be cut, so `undo_after` went back to its beginning, for all parties.

**The fix.** A party that is left with no rows is released and taken on anew. The others go back only as far as the ledger has.

**Which test shows it.** `a_party_that_was_taken_on_in_lost_history_costs_the_others_no_row`.

**What it cost.** Nothing. Rows that an earlier release has moved stay in `abandoned`.
