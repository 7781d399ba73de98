# 3026: a feed that ran during a restore doubled the books

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A feed waited out the loss of its server, made its tables in the empty replacement, and booked a gap. The restore then added its
rows to those.

**The cause.** `Database::open` made the tables whenever it found none.

**The fix.** A feed that has seen its tables never makes them again. Any feed that finds some of them waits until all have their primary keys, which a
restore makes last.

**Which test shows it.** `a_feed_whose_tables_are_gone_waits_for_their_restore`.

**What it cost.** To begin afresh, a feed must be started again.
