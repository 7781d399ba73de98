# 2953: the console sent an amount by old decimals

**Who found it.** An independent, model-run test of the console at `85bf3a9d`.

**How it showed.** A currency's decimals were corrected while a form was open. The page said 300, and the node had 3.00.

**The cause.** The console trusts an instrument's listing for a minute, and turned the text into units long before the send.

**The fix.** Before an offer, a trade or a mandate is sent, its instruments are looked up at a node that has caught up. If their decimals have changed, or the text no longer gives the same units, nothing is sent. An alleged offer's amounts are passed on as units, and no longer through text.

**Which test shows it.** `an_amount_is_not_sent_by_decimals_that_were_corrected_during_its_review`.

**What it cost.** One round trip to the log for each send.
