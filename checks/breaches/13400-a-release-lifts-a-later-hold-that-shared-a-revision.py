#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A release or a priority is denied if the offer has been changed by other means since the message came".
docs/integrate/dates.md: "Each change takes a revision, even a hold on what is held already", and "once a hold has succeeded, nothing settles until it is lifted".

Trigger: a bank puts two or more holds of one sale into its gateway's inbox, and then a release. A moment after the release's file has come, while the gateway
works through the holds, the bank's desk holds the sale through the API. That succeeds. The earlier release lifts it, and the sale settles. There is no fault.

Cause: a hold that loses its turn twice to other changes takes no revision (`may_share_revision` in crates/participant/src/commands/revising.rs), since
"any revision that came after the call began ends the same releases". The gateway's own revisions do not: `seen_through` (crates/iso20022/src/requests/seen.rs)
moves the release's `as_of` past them, and the desk's hold has left no gap between their spans.

With CONTROL=1 the gateway is paused until the desk's hold has succeeded, so that the two do not meet."""

import json
import os
import random
import signal
import time

from connectors import CONTROL, instruction, modification
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until

HOLDS, SALES = int(os.environ.get("HOLDS", "6")), int(os.environ.get("SALES", "150"))


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100_000, "XS1", "registrar")
    gateway = Gateway(c, "bank-a")
    for number in range(1, SALES + 1):
        name = f"S-{number}"

        def sale(name=name) -> dict:
            return c.call("bank-a", "offer", party="bank-a", reference=name)

        gateway.put(instruction(name, "bank-a", "bank-b", "DELI", number))
        assert until(lambda: "state" in sale(), 20)
        gateway.empty()
        desk = c.connect("bank-a")
        if CONTROL:
            c.send_signal(signal.SIGSTOP, gateway.name)
        for hold in [True] * HOLDS + [False]:
            gateway.put(modification(name, "bank-a", hold))
        delay = random.uniform(0.01, 0.05)
        time.sleep(delay)
        c.send(desk, "bank-a", "amend-offer", {"party": "bank-a", "reference": name, "hold": "HOLD_ON", "change_id": f"desk-{number}"})
        held = json.load(desk.getresponse())
        assert "error" not in held, held
        c.send_signal(signal.SIGCONT, gateway.name)
        assert until(lambda: len(gateway.got("sese.031")) > HOLDS, 20), gateway.log()
        if not (after := sale())["hold"]:
            terms = {"party": "bank-b", "reference": name, "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
            c.call("bank-b", "make-offer", quantity=number, settle_by=FAR, **terms)
            until(lambda: sale()["state"] == "STATE_SETTLED", 5)
            raise Broken(
                f"the desk's hold of {name} began {delay * 1000:.0f} ms after the release's file had come, and succeeded at revision {held['revision']}. "
                f"The release lifted it, {HOLDS + 2} changes have taken {after['revision']} revisions, and the sale is {sale()['state']}"
            )
    return f"the desk's later hold stands for all {SALES} sales"


run(scenario)
