#!/usr/bin/env python3
"""docs/integrate/api.md: "Amounts are whole numbers of an instrument's smallest unit, below 2^63." An offer's `tolerance` is one.

Java has no unsigned numbers, so `setTolerance(mine - theirs)` with a result of -2 sends 2^64 - 2. The node refuses such a quantity or cash amount
with INVALID_AMOUNT, and JSON refuses -2. But it takes this tolerance, which then has no bound: a buyer that offers 995 pays 99,500.
This script sends the same number as JSON.

The cause: `tolerance` is copied from MakeOfferRequest without a check of its range (crates/api/src/convert/offers.rs, the conversion to Offer).
CONTROL=1 gives a tolerance of 2."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100_000)
    c.fund("bank-b", 10, "XS1", "registrar")
    terms = {"reference": "r1", "instrument": "XS1", "quantity": 10, "currency": "EUR", "settle_by": FAR}
    answer = c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", cash_amount=99_500, **terms)
    assert "error" not in answer, answer
    tolerance = 2 if os.environ.get("CONTROL") else -2 % 2**64
    answer = c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", cash_amount=995, tolerance=tolerance, **terms)
    if "error" in answer:
        return "the tolerance is refused: " + outcome(answer)
    if until(lambda: c.balance("bank-b") > 0, 6):
        raise Broken("bank-a offered 995 with a tolerance that is -2 in Java, and paid {}".format(int(c.balance("bank-b"))))
    return "the offers do not match"


run(scenario)
