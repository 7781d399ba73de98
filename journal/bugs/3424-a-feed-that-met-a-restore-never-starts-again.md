# 3424: a feed that met a restore never starts again

**Who found it.** An independent, model-run test of the fixes to the feed.

**How it showed.** A dump was restored over tables that a feed had made. No feed could start on them again.

**The cause.** The table `version` has no key and so got a second row, and the feed demanded exactly one.

**The fix.** It goes by the highest version there.

**Which test shows it.** `a_feed_starts_although_a_restore_has_repeated_the_version`.
