# 3628: a repeated allegement lost its date when the opening moved

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A new state repeated a sese.028 under its id, with the old opening as a time in place of the date.

**The cause.** Only the node knew a date's former openings.

**The fix.** `GetCalendar` lists them on request, and the gateway asks for any `settle_from` that is no present opening.

**Which test shows it.** `a_new_state_knows_a_date_whose_opening_has_moved`.

**What it cost.** A call for each stretch of the stream that has such an offer. A node of format 5 lists none.
