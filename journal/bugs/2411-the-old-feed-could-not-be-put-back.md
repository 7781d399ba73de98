# 2411: the old feed could not be put back

**Who found it.** An independent, model-run test of the connectors.

**How it showed.** A feed of format 4 ended with `BAD_DATABASE` on tables that the new one had opened.

**The cause.** It gives NULL for `trade_number`, which the new one had added.

**The fix.** A trigger puts 1 in place of NULL, also in tables that have the column already.

**Which test shows it.** `a_feed_of_format_4_can_write_to_the_new_tables`.

**What it cost.** Three triggers, which the new feed's rows do not fire.
