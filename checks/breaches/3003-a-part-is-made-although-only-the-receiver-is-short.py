#!/usr/bin/env python3
"""An offer settles in part although its deliverer has long had the whole quantity, and only the receiver is short.

Promise (N64): offers.md: "a deliverer that is short delivers what it has", and "No part is made whose cash would be zero, or
because the receiver is short of cash."

Trigger: no fault. 100 bonds are matched for 1,000, with `min_partial`. The seller has 30, and the buyer no cash. The seller gets the
other 70. Five seconds later the buyer gets 400, and 30 bonds settle for 300. With CASH=1000 both can pay in full, and it is still split.

Cause: the release of a part (`release_of_part` in participant/src/snapshot/submissions/offers.rs) is never renewed when the
deliverer's holdings change, since `may_release` (matching.rs) is false while one is out. The vote (`expect_part` in
core/offer/parts.rs) takes any quantity above the minimum.

CONTROL=1 gives the seller all 100 from the start.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100 if CONTROL else 30, "XS1", "registrar")
    terms = {"reference": "R", "instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 1000, "min_partial": 10, "settle_by": FAR}
    assert "error" not in c.call("a", "make-offer", party="a", counterparty="b", direction="DIRECTION_DELIVER", **terms)
    assert "error" not in c.call("b", "make-offer", party="b", counterparty="a", direction="DIRECTION_RECEIVE", **terms)
    time.sleep(5)
    if not CONTROL:
        c.settle("registrar", "more", leg("registrar", "a", 70, "XS1", kind="KIND_ISSUE"))
    time.sleep(5)
    assert c.balance("a", "XS1") == 100
    c.fund("b", int(os.environ.get("CASH", 400)))  # noqa: PLW1508
    time.sleep(4)
    offer = c.call("b", "offer", party="b", reference="R")
    quantity, parts = int(offer["settled_quantity"]), len(offer["settlements"])
    if 0 < quantity < 100 or parts > 1:
        raise Broken("the seller held all 100, and {} settled for {} in {} part(s)".format(quantity, offer["settled_cash"], parts))
    return "no part was made"


run(scenario)
