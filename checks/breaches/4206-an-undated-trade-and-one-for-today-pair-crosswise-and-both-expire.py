#!/usr/bin/env python3
"""docs/integrate/dates.md: a trade without a date "settles at any time", and a dated one that misses a cut-off "stays open until its `settle_by`".

After the cash cut-off, two funded banks enter two trades of the same size and price. One has no date and 8 s to settle. The other is for today, and may
roll over. They enter them in opposite orders. Nothing settles, and all four offers expire after the 8 s. The last release settled the undated trade at
once, and kept the other.

Cause: since the fix of 3820, `matching_dates` (participant/src/core/offer/advices.rs) pairs each undated offer with the other bank's dated one. The two
trades are not identical, so each pair gets the hours of the one and the deadline of the other. CONTROL=1 has both banks use the same order."""
import json
import os
import time

from harness import FAR, Broken, Cluster, run

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    c.fund("seller", 200, "XS1", "registrar")
    c.fund("buyer", 2000)
    opening = (int(time.time()) - 60) * SECOND
    day = {"date": time.strftime("%Y-%m-%d", time.gmtime()), "opens_at": opening, "cash_cut_off": opening + SECOND, "closes_at": opening + 3600 * SECOND}
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": [day]}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")
    deadline = time.time() + 8
    times = {"dated": {"settle_from": opening, "settle_by": FAR}, "undated": {"settle_by": int(deadline * SECOND)}}
    sides = {"seller": {"counterparty": "buyer", "direction": "DIRECTION_DELIVER"}, "buyer": {"counterparty": "seller", "direction": "DIRECTION_RECEIVE"}}
    terms = {"instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 1000}
    for first, second in ("dated", "undated"), ("undated", "dated"):
        for party, name in ("seller", first), ("buyer", first if CONTROL else second):
            assert "error" not in c.call(party, "make-offer", party=party, reference=name, **terms, **sides[party], **times[name])
    time.sleep(deadline + 2 - time.time())
    states = [c.call(party, "offer", party=party, reference=name)["state"] for name in times for party in sides]
    if "STATE_EXPIRED" in states:
        raise Broken(f"the two dated offers and the two undated ones are {states}")
    assert states == ["STATE_PENDING"] * 2 + ["STATE_SETTLED"] * 2, states
    return "the undated trade settled, and the other waits"


run(scenario)
