# 3029: an allegement made up a date that never matched

**Who found it.** An independent, model-run test of the clients and connectors.

**How it showed.** An offer without a date was alleged with today's, and an instruction with those terms did not match it.

**The cause.** ISO's messages must have a date, and matching wants the dates equal.

**The fix.** The gateway notes the date that it has given. An instruction with exactly those terms, whose date has come, becomes an offer without one.

**What is left.** An instruction that came before the allegement keeps its date, and shows the near miss `DDAT`. That is 3820.

**Which test shows it.** `the_terms_of_an_allegement_match_it_although_its_offer_has_no_date`.

**What it cost.** No cut-off binds such a trade.
