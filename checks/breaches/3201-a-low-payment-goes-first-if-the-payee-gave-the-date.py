#!/usr/bin/env python3
"""N52, N43: when a party cannot pay all that is due, its funds go to normal instructions before low ones. The latest of
the sides' dates counts.

Trigger: no fault. A bank with 100 instructs a low and a normal payment of 100 each. Its payee gives both one settlement
date. On that date the low one is paid, and the normal one fails. With OUTAGE=1 there is no date, and both wait for the
issuer's node, which is down.
Cause: each was released on its filing, since the balance covered it alone (`may_release_at_once` in
participant/src/matching/controls.rs). A release stands for ever and has no place in a waitlist, and a vote protects only
high priorities. So the order is that of the payee's releases, or of the coordinator's line.
CONTROL=1 has the payer give the date too, or get its cash after the outage.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until

CONTROL, OUTAGE = (bool(os.environ.get(name)) for name in ("CONTROL", "OUTAGE"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    if not (CONTROL and OUTAGE):
        c.fund("a", 100)
        assert until(lambda: c.balance("a") == 100, 10)
    if OUTAGE:
        c.kill("central-bank")
        time.sleep(5)
    date = {} if OUTAGE else {"settle_from": int((time.time() + 8) * 1e6)}
    for id in "low", "normal":
        terms, legs = {"coordinator": "b", "trade_id": id, "settle_by": FAR}, [leg("a", "b", 100)]
        own = dict(date if CONTROL else {}, priority="PRIORITY_" + id.upper())
        assert outcome(c.call("a", "instruct", party="a", legs=legs, **terms, **own)) == "PENDING"
        assert outcome(c.call("b", "instruct", party="b", legs=legs, **terms, **date)) == "PENDING"
        assert outcome(c.call("b", "coordinate", sides=["a", "b"], **terms)) == "PENDING"

    def states():
        return [c.call("a", "instruction", party="a", coordinator="b", trade_id=id)["state"] for id in ("low", "normal")]

    if OUTAGE:
        time.sleep(3)
        c.up("central-bank")
        if CONTROL:
            c.fund("a", 100)
    else:
        assert until(lambda: states() == ["STATE_PENDING"] * 2, 5) and time.time() * 1e6 < date["settle_from"], states()
    assert until(lambda: "STATE_SETTLED" in states(), 30), states()
    time.sleep(2)
    if states()[0] == "STATE_SETTLED":
        raise Broken("the low payment took the cash, and the normal one is " + states()[1])
    return "the normal payment went first"


run(scenario)
