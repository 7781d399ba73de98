# 4200: a release in a Java exchange lifted a later hold

**Who found it.** An independent, model-run test of the fixes to trading.

**How it showed.** A release stood at the head of 40,000 calls. It read its revision 37 s later, and so lifted a hold that a desk had given meanwhile.

**The cause.** The fix of 4027 read a revision only when its call could be sent, and sent all other calls first.

**The fix.** The first calls that need no revision go out, and every revision is then read at once. The rest go in the order of the list.
A first form gave all 40,000 their ids before it read any revision. On a very busy machine that took longer than the script's two seconds.

**Which test shows it.** `changeThatNeedsItsRevisionDoesNotWaitForAllLaterCalls`, which has been run only with the fix, and the script, which failed without it.

**What it left.** Revisions were still read one at a time, so a release behind thousands of other amendments read its own seconds after the call began.
Under [the rule for changes](../judging-a-change.md) one read serves the whole exchange, as `oneReadServesEveryAmendmentAndCountsWithHoldsIfThereIsOne` shows.
