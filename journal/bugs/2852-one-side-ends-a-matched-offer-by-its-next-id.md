# 2852: one side ended a matched offer by taking its next id

**Who found it.** An independent, model-run test of the design, on `85bf3a9d`.

**How it showed.** An ordinary instruction under the id of the next part failed one offer. The other stayed pending, and could not be cancelled.

**The cause.** No call checked for the ids of offers, and an offer that found its id taken told nobody.

**The fix.** A new trade, instruction or coordination is refused if its id has the very form of an offer's. Other ids that begin with `offer-` are still taken. An offer that finds its id taken all the same withdraws, so that the counterparty can cancel alone.

**Which test shows it.** `no_call_takes_the_id_of_an_offers_next_part_and_the_counterparty_hears_if_one_did`, in `simulator/tests/offers.rs`, failed without the fix.

**What it cost.** The withdrawal needs format 6.
