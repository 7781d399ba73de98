# 3425: the feed's repair makes a right balance wrong

**Who found it.** An independent, model-run test of the fixes to the feed.

**How it showed.** The repair of 2407 set a right balance of 1,000 to 0.

**The cause.** A later gap had set the doubled balance right, by a movement that was too low. The repair trusted the movements.

**The fix.** `later_gap.sql` first adds to that movement what the balances have over the movements.

**Which test shows it.** `a_doubled_balance_that_a_later_gap_has_set_right_stays_right`.
