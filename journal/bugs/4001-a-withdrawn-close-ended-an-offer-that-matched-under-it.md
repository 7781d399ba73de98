# 4001: a withdrawn close ended an offer that matched under it

**Who found it.** An independent test of offers and dates. The fix of 3485 had left it.

**How it showed.** An undated offer matched while the close was brought forward. The close was put back while its node was down, and both offers expired at the withdrawn time.

**The cause.** An allegement told the deadline that its party gave only if it had a date, a hold or an amendment to tell.

**The fix.** It tells it whenever a close has cut the deadline.

**Which test shows it.** `an_undated_offer_that_matched_under_an_earlier_close_follows_it_back_while_its_node_is_down` failed without the fix.

**What it cost.** Up to two more reads for each allegement.
