# 2807: a published database kept a lost trade

**Who found it.** An independent, model-run test that began from public bug reports.

**How it showed.** With a publication for all tables, the feed could never undo lost history.

**The cause.** `gaps` has no key, so PostgreSQL refused any DELETE on it.

**The fix.** Its whole row is its replica identity.

**Which test shows it.** `a_published_database_gives_up_lost_trades_and_gaps`.

**What it cost.** Nothing.
