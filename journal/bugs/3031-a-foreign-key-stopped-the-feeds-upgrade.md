# 3031: a foreign key stopped the feed's upgrade

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** The new feed ended at every start, since a bank's table referred to `trades`.

**The cause.** It dropped the primary keys as soon as it connected.

**The fix.** If something depends on them it keeps them, and warns. Only a netting batch needs the new keys, and the feed then stops and says what to
do.

**Which test shows it.** `a_banks_foreign_key_neither_stops_the_feed_nor_is_dropped`.

**What it cost.** Nothing.
