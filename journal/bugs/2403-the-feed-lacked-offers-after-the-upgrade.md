# 2403: the feed lacked offers after the upgrade

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** Offers that were made while a feed of format 4 still ran never reached the tables, and no gap was recorded.

**The cause.** That feed moves `progress` and knows no offers.

**The fix.** `offer_progress` says how far offers are whole, and the feed fills in the rest from the node. If the node has pruned that time, the feed
records a gap where the node's listing or its own `trades` show an offer that it lacks.

**What is left.** An offer that ended unsettled, and that the node has pruned, leaves no trace from which to record a gap.

**Which test shows it.** `offers_that_a_feed_of_format_4_passed_over_are_filled_in`, and `offers_that_were_passed_over_and_then_pruned_are_a_gap`.

**What it cost.** A new table, and one reading of the node's history at the first start.

**Why that stays.** The tables and the node are then the same as if that offer had never been made. A gap for all pruned time would be recorded for every party that had no offers too (argued). No balance depends on it.

What is left is now bug 4466.
