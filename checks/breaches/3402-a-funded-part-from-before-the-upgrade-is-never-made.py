#!/usr/bin/env python3
"""docs/integrate/offers.md, Partial settlement: "a deliverer that is short delivers what it has".

Trigger: no fault. Two offers have matched under format 5, and the buyer can pay for only 40 of the 100. The ledger is upgraded.
After that the seller gives 60 away. The 40 are never delivered, which is bug 3011 on a ledger of format 6.
Cause: `consider_split` in participant/src/core/offer/parts.rs sets the timer that looks after a release only when the offer
changes. Format 5 had cleared that timer, and the upgrade sets none. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.
CONTROL=1 upgrades before the offers are made.
"""
import harness
from harness import *


def upgrade(c):
    harness.BINARY = BINARY
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")


def scenario():
    harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    if os.environ.get("CONTROL"):
        upgrade(c)
    c.fund("a", 100, "XS1", "registrar")
    c.fund("b", 400)
    c.grant("registrar", "a", "XS1")
    terms = {"reference": "R", "instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 1000, "min_partial": 10, "settle_by": FAR}
    assert "error" not in c.call("a", "make-offer", party="a", counterparty="b", direction="DIRECTION_DELIVER", **terms)
    assert "error" not in c.call("b", "make-offer", party="b", counterparty="a", direction="DIRECTION_RECEIVE", **terms)
    time.sleep(5)
    upgrade(c)
    time.sleep(1)
    c.settle("a", "away", leg("a", "registrar", 60, "XS1"))
    if not until(lambda: c.balance("b", "XS1") == 40, 70):
        state = c.call("a", "offer", party="a", reference="R")["state"]
        raise Broken(f"{state} with nothing settled after 70 s, while the seller has {c.balance('a', 'XS1')} and the buyer {c.balance('b')}")
    return "the 40 were delivered"


run(scenario)
