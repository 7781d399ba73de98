# 3820: an instruction that precedes an undated offer does not match it

**Who found it.** The developer, as what was left of 3029.

**How it showed.** A sese.023 for today waited, and an offer without a date was then alleged with today's. The two showed the near miss `DDAT`.

**The cause.** An offer without a date matched only another such, and the gateway chooses when it makes the offer.

**The fix.** From format 6 on, an offer without a date and one for the present business date match, unless the later of them finds one with its own date. The gateway could not mend it, since a date cannot be amended and a reference stays taken.

**Which test shows it.** `an_offer_without_a_date_matches_one_for_today_in_either_order_and_none_for_a_later_day` failed without the fix. `an_offer_without_a_date_takes_another_such_before_an_older_one_for_today` keeps the preference.

**What it cost.** A second search for such an offer if the first finds nothing. Two banks that have an undated trade and one for today on the same terms can have them paired crosswise, as any identical trades can be.
