# 3423: a running feed ends when a restore drops its tables

**Who found it.** An independent, model-run test of the fixes to the feed.

**How it showed.** A running feed ended with `BAD_DATABASE` when its schema or database was dropped for a restore.

**The cause.** A missing table or database counted as a refusal.

**The fix.** A feed that has seen its tables waits. A missing database still ends one that has just started.

**Which test shows it.** `a_feed_whose_tables_go_while_it_is_connected_waits_for_their_restore`.
