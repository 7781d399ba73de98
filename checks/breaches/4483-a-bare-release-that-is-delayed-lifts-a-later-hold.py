#!/usr/bin/env python3
"""docs/integrate/dates.md: "Once a hold has succeeded, nothing settles until it is lifted." This is what the fix of 2450 leaves.

A release with neither `if_revision` nor a `change_id` is delayed between the client and its node. The client gives it up, and a hold is
confirmed. The release then arrives, and the payment settles.

Cause: a node reckons a call's start from its arrival (participant/src/commands/change_call.rs), and nothing in the request says when it was made.
CONTROL=1 gives the release `if_revision`."""
import json
import os
import time

from harness import Broken, Cluster, run
from payment import NAME, HeldPayment


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    payment, link, on_its_way = HeldPayment(c), c.connect("bank-a"), []
    link.send = on_its_way.append
    guard = {"if_revision": 1} if os.environ.get("CONTROL") else {}
    c.send(link, "bank-a", "amend-instruction", dict(NAME, hold="HOLD_OFF", **guard))
    assert payment.amend(hold="HOLD_ON", change_id="second")["revision"] == 2
    time.sleep(1)
    link.sock.sendall(b"".join(on_its_way))
    answer = json.load(link.getresponse())
    if payment.settles():
        raise Broken("the payment settled after a confirmed hold, by a release that had been sent before it")
    return "the later hold stands, and the release got " + answer["error"]["code"]


run(scenario)
