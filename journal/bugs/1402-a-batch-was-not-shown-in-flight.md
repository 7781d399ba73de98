# 1402. `GetTrade` did not show that a batch held a trade

A batch takes no id, and `GetTrade` found a request only through the id's row. So it said `PENDING` with no `in_flight`, while `ListTradesInFlight` and `GetInstruction` said that the trade was in flight.
None of our clients decides anything by that field, and the command line only left out whom the trade was waiting for. But the API promises the field for every trade that is sequenced and undecided.

**The fix** finds the batch through the party's instruction or coordination. A party that is only an issuer is still told `UNKNOWN`, as it is during any attempt of a waiting trade.
`a_trade_that_a_batch_holds_shows_as_in_flight_to_its_sides_and_its_coordinator` failed without it.
