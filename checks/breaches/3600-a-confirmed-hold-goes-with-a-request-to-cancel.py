#!/usr/bin/env python3
"""docs/integrate/dates.md: "Once a hold has succeeded, nothing settles until it is lifted", and each change "takes a revision, even a hold on what is held
already". offers.md: `withdraw_cancellation` "leaves the offer on hold if it ... has been changed since". (D2, N63, I46)

One desk reads a matched offer at revision 0. Another asks to cancel it. The first puts it on hold with `if_revision` 0, and that succeeds, where `ID_CONFLICT` is
promised. The second withdraws its request, which lifts the hold, and the bonds are delivered. There is no fault and no retry.

The cause: `Revising::next` in commands/revising.rs takes a hold without a `change_id` for a retry of whichever change made the next revision, if the offer is
held. Here that was the request to cancel, so nothing is logged, and the offer still counts as held only to cancel. With CONTROL=1 the hold has no `if_revision`."""
from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms, own = {"instrument": "XS1", "quantity": 100, "settle_by": FAR}, {"party": "bank-a", "reference": "S1"}
    assert "error" not in c.call("bank-a", "make-offer", counterparty="bank-b", direction="DIRECTION_DELIVER", **own, **terms)
    assert "error" not in c.call("bank-b", "make-offer", party="bank-b", reference="P1", counterparty="bank-a", direction="DIRECTION_RECEIVE", **terms)
    assert until(lambda: c.call("bank-a", "offer", **own)["state"] == "STATE_PENDING", 20)
    seen = {} if CONTROL else {"if_revision": c.call("bank-a", "offer", **own)["revision"]}
    assert c.call("bank-a", "cancel-offer", **own)["cancel_requested"]
    held = c.call("bank-a", "amend-offer", hold="HOLD_ON", **seen, **own)
    if held.get("error", {}).get("code") == "ID_CONFLICT":
        return "the hold for an old revision was refused"
    assert held["hold"]
    assert not c.call("bank-a", "amend-offer", withdraw_cancellation=True, **own)["cancel_requested"]
    c.fund("bank-a", 100, "XS1", "registrar")
    if until(lambda: c.balance("bank-b", "XS1") == 100, 8):
        raise Broken("a hold was confirmed and nobody lifted it, and the bonds were delivered")
    return "the hold stands"


run(scenario)
