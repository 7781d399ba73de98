# 2956: an offer showed a deadline that did not count

**Who found it.** An independent, model-run test of the console.

**How it showed.** An offer was extended, and expired by the counterparty's earlier time, which its page did not show.

**The cause.** The node gave only the party's own time (2710).

**The fix.** The page says until when a matched offer can settle, if the counterparty's time is earlier. That of an expired one says that either time may have ended it.

**Which test shows it.** `a_matched_offer_shows_the_counterpartys_earlier_deadline`, in a real browser.

**What it cost.** Nothing.
