# 3620: an instruction before the opening never matched an undated offer

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** An offer without a date was alleged at night, with the coming date. An instruction with those terms never matched it.

**The cause.** The gateway dropped an instruction's date only once that had opened.

**The fix.** It goes by the date that its sese.028 gave, whether or not that has opened or is listed.

**Which test shows it.** `an_offer_without_a_date_is_matched_before_the_opening` and `an_offer_without_a_date_is_matched_after_the_last_close`.

**What it cost.** Such a trade can settle in the night before the opening, which belongs to its date.
