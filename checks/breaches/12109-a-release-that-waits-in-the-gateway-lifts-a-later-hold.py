#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen", and the gateway is among those that
"fix the id and what they had seen once". "Once a hold has succeeded, nothing settles until it is lifted."

A bank hands its gateway the morning's batch of 20,000 instructions, and then the release of a held sale. The gateway takes both files.
The bank then thinks better of it, and its desk holds the sale from the command line, which confirms that. Seconds later the gateway comes
to the release, and lifts the later hold. The sale settles. Nothing has failed, and no quota is used up. A request to cancel is withdrawn
in the same way, and a later priority is undone.

Cause: `amend` in crates/iso20022/src/requests/changes.rs reads the offer's revision when the task begins, and not when its message was
accepted. So it takes every change that came while the task was queued for one that the sender had seen.

With CONTROL=1 there is no batch. This case is fixed."""

import time

from connectors import instruction, many, modification, told
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until
from services import CONTROL


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--messages-per-file", "1000")
    gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100).replace("<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"))
    terms = {"party": "bank-b", "reference": "P-1", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
    c.call("bank-b", "make-offer", quantity=100, settle_by=FAR, hold=True, **terms)

    def sale() -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference="S-1")

    assert until(lambda: sale().get("state") == "STATE_PENDING", 10)
    if not CONTROL:
        gateway.put(many([instruction(f"batch-{n}", "bank-a", "registrar", "DELI", 1 + n) for n in range(20000)]))
    gateway.put(modification("S-1", "bank-a", hold=False))
    assert until(lambda: not list((gateway.folder / "inbox").iterdir()), 60)
    time.sleep(1)
    c.cli("offers", "amend", "S-1", "--hold", "--as", "bank-a")
    held_at = time.time()
    assert sale()["hold"]
    c.cli("offers", "amend", "P-1", "--release", "--as", "bank-b")
    assert until(lambda: any("sese.031" in header for header, _ in told(gateway)) or time.sleep(1), 120)
    if until(lambda: sale()["state"] == "STATE_SETTLED", 3):
        raise Broken(f"the bank's last word was a hold, which was confirmed. The earlier release lifted it {time.time() - held_at:.0f} s later, and the sale has settled")
    return "the later hold stands"


run(scenario)
