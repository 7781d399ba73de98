#!/usr/bin/env python3
"""docs/integrate/offers.md: cancelling a matched offer "takes both sides". After `resume-log`, nothing counts until it is given again.

The seller asks to cancel a matched trade, and withdraws that. `resume-log` keeps the request, and loses the withdrawal. The buyer then asks
to cancel, while the seller's offer is still frozen. The two requests have never stood at once, so the trade must stand.
With CONTROL=1 the log keeps the withdrawal too."""
import os
import time
from typing import Any

from disaster import copy_disks, go_on_from_the_copies
from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario() -> str:
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, "[retention]\nsegment_ms = 600000", sequencers=4)
    c.up()

    def ask(party: str, path: str, **more: Any) -> dict[str, Any]:
        answer: dict[str, Any] = c.call(party, path, party=party, reference="R", **more)
        assert "error" not in answer, answer
        return answer

    def withdraw() -> None:
        assert not ask("seller", "amend-offer", withdraw_cancellation=True)["cancel_requested"]

    terms = {"instrument": "XS1", "quantity": 100, "settle_by": FAR}
    ask("seller", "make-offer", counterparty="buyer", direction="DIRECTION_DELIVER", **terms)
    ask("buyer", "make-offer", counterparty="seller", direction="DIRECTION_RECEIVE", **terms)
    assert until(lambda: all(ask(party, "offer")["state"] == "STATE_PENDING" for party in ("seller", "buyer")), 20)
    assert ask("seller", "cancel-offer")["cancel_requested"]
    if CONTROL:
        withdraw()
    time.sleep(1)
    copy_disks(c)
    if not CONTROL:
        withdraw()
    go_on_from_the_copies(c)
    assert until(lambda: "KIND_FROZEN" in str(ask("seller", "offer")), 20)
    ask("buyer", "cancel-offer")
    if until(lambda: ask("seller", "offer")["state"] == "STATE_CANCELLED", 3):
        raise Broken("the buyer alone has cancelled the trade, by a request that the seller had withdrawn and has not given again")
    return "the trade stands"


run(scenario)
