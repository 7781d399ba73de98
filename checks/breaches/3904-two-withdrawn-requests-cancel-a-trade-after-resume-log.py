#!/usr/bin/env python3
"""docs/integrate/offers.md: cancelling a matched offer "takes both sides", and a request can be withdrawn.

The seller asks to cancel a matched trade, and withdraws that. Later the buyer does the same. The two requests never stand at once.
`resume-log` loses all four changes, and the trade must stand. CONTROL=1 leaves out the buyer's request.
"""
import os
import time

from disaster import copy_disks, go_on_from_the_copies
from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=4)
    c.up()

    def ask(party, path, **more):
        answer = c.call(party, path, party=party, reference="R", **more)
        assert "error" not in answer, answer
        return answer

    terms = {"instrument": "XS1", "quantity": 100, "settle_by": FAR}
    ask("a", "make-offer", counterparty="b", direction="DIRECTION_DELIVER", **terms)
    ask("b", "make-offer", counterparty="a", direction="DIRECTION_RECEIVE", **terms)
    assert until(lambda: all(ask(party, "offer")["state"] == "STATE_PENDING" for party in "ab"), 20)
    time.sleep(1)
    copy_disks(c)
    for party in "a" if CONTROL else "ab":
        assert ask(party, "cancel-offer")["cancel_requested"]
        assert not ask(party, "amend-offer", withdraw_cancellation=True)["cancel_requested"]
        time.sleep(1)
    assert all(ask(party, "offer")["state"] == "STATE_PENDING" for party in "ab")
    go_on_from_the_copies(c)
    if until(lambda: ask("a", "offer")["state"] == "STATE_CANCELLED", 3):
        raise Broken("the trade is cancelled, although its sides never agreed to that")
    return "the trade stands"


run(scenario)
