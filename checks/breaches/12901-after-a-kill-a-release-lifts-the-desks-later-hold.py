#!/usr/bin/env python3
"""docs/integrate/dates.md: a change takes effect "never over one that its caller had not seen", and "once a hold has succeeded, nothing settles until it is lifted".

Trigger: a bank holds a sale through its gateway, which is killed before it has the node's answer. The hold takes effect. The bank puts a release into
the inbox, and 3 s later its desk holds the sale through the API. The gateway is started again. The release lifts the desk's later hold, and the sale
settles. With CONTROL=1 the gateway is killed after it has answered the hold, and the release is denied.

Cause: `modify` in crates/iso20022/src/requests/changes.rs takes the revision in a plain hold's answer for its own. The repeat after the restart changes
nothing, and its answer has the desk's revision, which `is_outdated` then no longer protects.
"""

import signal
import time

from connectors import CONTROL, instruction, modification
from disaster import SEQUENCERS
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    gateway = Gateway(c, "bank-a")

    def sale() -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference="S-1")

    gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100))
    terms = {"party": "bank-b", "reference": "P-1", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
    c.call("bank-b", "make-offer", quantity=100, settle_by=FAR, hold=True, **terms)
    assert until(lambda: sale().get("state") == "STATE_PENDING", 20)
    time.sleep(1)

    # The pause only widens the time between the hold's call and its answer.
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    gateway.put(modification("S-1", "bank-a", True))
    time.sleep(0.6)
    if CONTROL:
        c.send_signal(signal.SIGCONT, *SEQUENCERS)
        assert until(lambda: gateway.got("sese.031"), 20)
        time.sleep(2)
    c.kill(gateway.name)
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    assert until(lambda: sale().get("hold"), 10), "the hold was not under way"
    time.sleep(3)
    gateway.put(modification("S-1", "bank-a", False))
    time.sleep(3)
    assert c.call("bank-a", "amend-offer", party="bank-a", reference="S-1", hold="HOLD_ON")["hold"]
    time.sleep(2)
    gateway.start()
    assert until(lambda: len(gateway.got("sese.031")) >= 2, 40), gateway.log()
    assert not c.call("bank-b", "amend-offer", party="bank-b", reference="P-1", hold="HOLD_OFF")["hold"]
    if until(lambda: sale()["state"] == "STATE_SETTLED", 4):
        raise Broken("a release that had come 3 s before the desk's hold lifted that, and the sale has settled")
    return "the desk's later hold stands"


run(scenario)
