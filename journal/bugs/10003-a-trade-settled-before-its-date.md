# 10003: a trade settled before its settlement date

**Who found it.** An independent, model-run test of the participant's core, on real processes.

**How it showed.** Governance extended today, and a payment for tomorrow settled at the old opening, an hour early. With an opening that was brought forward, it waited for the old one.
It took a side that gave its coordination, with an earlier deadline than its instruction had, while its node was following the new calendar.

**The cause.** The walk that follows a calendar goes by the timers. The second role moved the row's timer behind it, and a filing was retimed only if its own notice had a date.

**The fix.** From format 8, every filing that leaves a row with controls is retimed at the end of its envelope. See [one function for a row's terms](../one-function-for-terms.md).

**What it cost.** One more read, of a row that the step has just written, for each instruction or coordination with a settle-by time. That was not timed.

**Which tests show it.** The script 10003, and `a_trade_keeps_to_its_date_if_it_is_coordinated_while_its_node_follows_a_calendar`, which has both cases.
