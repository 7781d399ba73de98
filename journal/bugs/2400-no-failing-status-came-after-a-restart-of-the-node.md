# 2400: no failing status came after a restart of the node

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A seller whose node had been away for some seconds never got `Flng`.

**The cause.** A party whose listing had failed was not reviewed again.

**The fix.** It stays among those to review.

**Which test shows it.** `a_fail_is_reported_although_the_node_was_away_before_the_cut_off`.

**What it cost.** Nothing.
