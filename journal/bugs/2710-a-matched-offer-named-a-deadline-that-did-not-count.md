# 2710: a matched offer named a deadline that did not count

**Who found it.** An independent, model-run test of a custodian's week.

**How it showed.** `offers show` promised tomorrow, and the offer expired with its counterparty's after 12 s.

**The cause.** The status had only the party's own time.

**The fix.** It has `counterparty_settle_by` too, and the command line names the earlier time.

**Which test shows it.** `a_matched_offer_shows_its_counterparty_s_present_deadline`. It was written with the fix, and only the script was run without that.

**What it cost.** A field in the API, which streams leave out.
