#!/usr/bin/env python3
"""docs/integrate/offers.md: cancelling a matched offer "takes both sides", and a request can be withdrawn.

The seller asks to cancel a matched trade. One of its replicas stops, and it withdraws the request at the other. Later the buyer asks to cancel.
`resume-log` loses all three changes. The trade must stand, since the two requests never stood at once.
CONTROL=1 stops that replica after the withdrawal."""
import os
import signal
import time

from disaster import SEQUENCERS, copy_disks, go_on_from_the_copies
from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "a": 2, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=len(SEQUENCERS))
    c.up()

    def ask(party, path, **more):
        answer = c.call(party, path, party=party, reference="R", **more)
        assert "error" not in answer, answer
        time.sleep(1)
        return answer

    terms = {"instrument": "XS1", "quantity": 100, "settle_by": FAR}
    ask("a", "make-offer", counterparty="b", direction="DIRECTION_DELIVER", **terms)
    ask("b", "make-offer", counterparty="a", direction="DIRECTION_RECEIVE", **terms)
    assert until(lambda: all(ask(party, "offer")["state"] == "STATE_PENDING" for party in "ab"), 20)
    copy_disks(c)
    assert ask("a", "cancel-offer")["cancel_requested"]
    if not CONTROL:
        c.kill("a-1", number=signal.SIGTERM)
    assert not ask("a", "amend-offer", withdraw_cancellation=True)["cancel_requested"]
    if CONTROL:
        c.kill("a-1", number=signal.SIGTERM)
    assert ask("b", "cancel-offer")["cancel_requested"]
    assert all(ask(party, "offer")["state"] == "STATE_PENDING" for party in "ab")
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    c.start("a-1")
    go_on_from_the_copies(c)
    if until(lambda: ask("a", "offer")["state"] == "STATE_CANCELLED", 8):
        raise Broken("the trade is cancelled, although its sides never agreed to that")
    return "the trade stands"


run(scenario)
