# 2702: a same-day fail was listed a day late

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** A matched trade expired at Monday's close. Only Tuesday's statement had it.

**The cause.** An offer without a date was never due, and an expiry at the close is written just after the day.

**The fix.** Such an offer is due from its match. Whatever is out of time at the close is listed on that day, with the code of its end, and not on the next.

**Which test shows it.** `a_day_lists_its_undated_offers_and_what_expires_at_its_close` failed without the fix.

**What it cost.** A statement waits for a last attempt that is still in flight. A dated instruction that expires at the close is now `EXPIRED` once, where it was `UNSETTLED` and then `EXPIRED`.
