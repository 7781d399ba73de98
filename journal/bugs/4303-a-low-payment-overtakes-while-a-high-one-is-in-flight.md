# 4303: a low payment overtakes while a high one is in flight

**Who found it.** An independent, model-run test of the core.

**How it shows.** A low payment can take a normal one's cash while a high one is in flight.

**Cause.** `would_overtake` counts the high one twice.

**Fix.** [Priorities go by sums](../priorities-by-sums.md). The order within a rank now asks the same function as they do what is spoken for, so a payment in flight counts once.

**Which tests show it.** `a_high_priority_in_flight_lets_no_payment_pass_an_earlier_one`, and its script.
