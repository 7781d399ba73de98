#!/usr/bin/env python3
"""docs/integrate/offers.md: "`MakeOffer` is safe to repeat at either replica, and answers with the offer as it stands" (N9).

Under format 5, a buyer makes an offer with a tolerance of 2^64 - 1, for "any price". The nodes get the new build, and the buyer's program
repeats its stored call, as after a lost answer. It is told INVALID_AMOUNT, which says that there is no such offer. But the offer stands,
and pays 99,500 where it named 995. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: since the fix of 2811, `Offer::try_from` in crates/api/src/convert/offers.rs refuses the tolerance before the node has looked for
the reference. CONTROL=1 gives a tolerance of 2^63 - 1."""
import os
import signal

import harness
from harness import BINARY, FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100_000)
    c.fund("bank-b", 10, "XS1", "registrar")
    terms = {"reference": "R", "instrument": "XS1", "quantity": 10, "currency": "EUR", "settle_by": FAR}

    def buy():
        tolerance = 2 ** (63 if CONTROL else 64) - 1
        return c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", cash_amount=995, tolerance=tolerance, **terms)

    assert "error" not in buy()
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    repeat = buy()
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", cash_amount=99_500, **terms)
    if until(lambda: c.balance("bank-a") == 500, 15) and "error" in repeat:
        raise Broken(f"the repeat got {repeat['error']['code']}, and the offer then paid 99,500")
    return "the repeat's answer was true"


run(scenario)
