# 3821: a feed did not wait for the restore of its offers

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** It was read in the code. A parallel restore can finish the tables of offers last, and the feed wrote to them meanwhile.

**The cause.** `check_restored` looked only at the tables of format 4.

**The fix.** It also waits for the keys of the later tables, if those exist. A backup from an earlier release has none of them.

**Which test shows it.** `a_feed_waits_for_a_restore_that_lacks_only_the_offers`.

**What it cost.** Nothing.
