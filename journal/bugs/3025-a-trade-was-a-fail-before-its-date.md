# 3025: a trade was a fail before its date

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** One side gave Monday and the other Wednesday. The first side's statement for Monday listed a fail.

**The cause.** The statement went by the party's own date.

**The fix.** The node records each change of the latest date that it knows, with its offset, and gives them as `due_dates`. A statement takes the one that counted at its close, so a later allegement does not change it.

**Which test shows it.** `a_counterpartys_later_date_counts_from_when_it_is_known` failed without the fix.

**What it cost.** It waits for `govern upgrade`. Each assessment of a dated instruction reads one more row, which is written only if the dates differ.
