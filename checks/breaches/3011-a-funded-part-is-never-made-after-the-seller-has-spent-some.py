#!/usr/bin/env python3
"""Offers expire with nothing settled, although both allow parts, the seller is short, and the buyer can pay for all that the seller has.

Promise (D3, N64): offers.md: "If both offers give `min_partial`, a deliverer that is short delivers what it has".

Trigger: no fault. The seller offers 100 bonds while it has 100, and then gives 60 to somebody else. The buyer matches, with 400 of the
1,000, which pays for the 40 that are left.

Cause: the offer carried a release of the whole. `may_release` (participant/src/matching.rs) is false while one is out, and only an
attempt uses it up. The buyer's node makes none, since it cannot pay for the whole. So no part is ever released.

CONTROL=1 gives the 60 away before the offer is made.
"""
import os

from harness import Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100, "XS1", "registrar")
    c.fund("b", 400)
    c.grant("registrar", "a", "XS1")
    terms = {"reference": "R", "instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 1000, "min_partial": 10}
    terms["settle_by"] = int(c.call("a", "offset")["now"]) + 20 * 10**6
    if CONTROL:
        c.settle("a", "away", leg("a", "registrar", 60, "XS1"))
    assert "error" not in c.call("a", "make-offer", party="a", counterparty="b", direction="DIRECTION_DELIVER", **terms)
    c.settle("a", "away", leg("a", "registrar", 60, "XS1"))
    offer = c.call("b", "make-offer", party="b", counterparty="a", direction="DIRECTION_RECEIVE", wait=True, **terms)
    if int(offer["settled_quantity"]) != 40:
        held = c.balance("a", "XS1"), c.balance("b")
        raise Broken("%s with %s settled, while the seller had %d and the buyer %d" % (offer["state"], offer["settled_quantity"], *held))  # noqa: UP031
    return "the 40 were delivered"


run(scenario)
