# 280: the console said "Not accepted" of a trade that had committed

**How it showed.** It was found by reading, as a sibling of [204](204-an-expired-token-hid-a-trade.md), and then shown in a browser. The answer to a send was lost, and the trade committed. The next send met `UNAUTHENTICATED`, and the page said
"Not accepted". A user who believed that would pay again under a new id.

**What caused it.** The libraries and the command line remember that a try may have gone out. The console's form judged each send by itself.

**How it was fixed.** The form remembers each id under which a send may have gone out, also while the trade is edited. From then on it says "Not confirmed", and to look the id up, unless the code says what the log holds under that id.

**Which test shows it.** `a_send_that_is_turned_away_does_not_hide_an_earlier_one_that_went_out` in `harbourline/tests/console/participant.rs` failed without the fix.

**What it cost.** Nothing.

**A second reader** compared the form with the libraries' rule, by reading, and found no other code after which it says "Not accepted" wrongly. If the token had really run out, the form and its id were gone, which was [283](283-the-console-forgot-an-unconfirmed-id.md).
