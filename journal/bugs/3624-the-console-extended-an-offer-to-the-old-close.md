# 3624: the console extended an offer to the old close

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** Governance extended the day while an offer's page was open. A new last day was sent with the old close.

**The cause.** Both forms for offers kept the calendar with which they were opened.

**The fix.** An amendment reads the calendar as it is sent. A new offer is refused if its times have moved since its review. Both pages renew the calendar that they show.

**Which test shows it.** `a_last_day_has_the_close_that_stands_when_it_is_sent`, in a real browser.

**What it cost.** A call every five seconds.
