# 3026: a feed that ran during a restore doubled the books

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A feed waited out the loss of its server, made its tables in the empty replacement, and booked a gap. The restore then added its
rows to those.

**The cause.** `Database::open` made the tables whenever it found none.

**The fix.** A feed that has seen its tables never makes them again. Any feed that finds some of them waits until all have their primary keys, which a
restore makes last. A feed that is started on the empty database cannot know of the restore. So every 3 s a feed looks for movements within a gap, and
takes those off the gap.

**Which test shows it.** `a_feed_whose_tables_are_gone_waits_for_their_restore`, and `rows_that_a_restore_adds_within_a_gap_count_once`.

**What it cost.** To begin afresh, a feed must be started again.
