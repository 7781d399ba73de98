#!/usr/bin/env python3
"""docs/integrate/dates.md: a hold lasts until it is lifted.

A party holds and releases one offer again and again. From some change on, it can never be released. With CONTROL=1 it stops after 100 changes.

Cause: a cap at the offer's own node bounds what a party can add to its counterparty's history."""
from desk import CONTROL, must
from harness import FAR, Broken, Cluster, run

CHANGES = 100 if CONTROL else 1100


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    name = {"party": "bank-a", "reference": "S-1"}
    must(c, "bank-a", "make-offer", direction="DIRECTION_DELIVER", counterparty="bank-b", instrument="XS1", quantity=1, settle_by=FAR, **name)
    for n in range(0, CHANGES, 2):
        must(c, "bank-a", "amend-offer", hold="HOLD_ON", **name)
        if error := c.call("bank-a", "amend-offer", hold="HOLD_OFF", **name).get("error"):
            assert n, error
            raise Broken(f"after {n + 1} changes a release gets {error['code']}: {error['message']}")
    return f"it is released after {CHANGES} changes"


run(scenario)
