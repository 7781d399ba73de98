#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "A release or a priority is denied if the offer has been changed by other means since the message came."
Killing a process may cost time, but never a right answer.

Trigger: while a gateway is down, a batch and the release of a held sale come into its inbox. The desk then holds the sale, which is confirmed. The gateway
starts, is killed as it reads those files, and starts again. The release lifts the later hold. With CONTROL=1 it is not killed.

Cause: `Inbox::claim` in crates/iso20022/src/inbox.rs keeps the files' times of arrival only in memory, and its rename overwrites their `ctime`. So the
next session takes the time of the claim for that of their coming.
"""

import time

from connectors import CONTROL, instruction, many, modification, told
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--messages-per-file", "1000")

    def sale() -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference="S-1")

    gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100).replace("<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"))
    terms = {"party": "bank-b", "reference": "P-1", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
    c.call("bank-b", "make-offer", quantity=100, settle_by=FAR, hold=True, **terms)
    assert until(lambda: sale().get("state") == "STATE_PENDING", 20)
    gateway.stop()
    gateway.put(modification("S-1", "bank-a", hold=False))
    gateway.put(many([instruction(f"batch-{n}", "bank-a", "registrar", "DELI", 1 + n) for n in range(10000)]))
    time.sleep(3)
    c.cli("offers", "amend", "S-1", "--hold", "--as", "bank-a")
    time.sleep(2)
    gateway.start()
    if not CONTROL:
        end = time.time() + 20
        while len(list(gateway.folder.glob("inbox/.claim-*/*.xml"))) < 2:
            assert time.time() < end, "the claim was missed"
        c.kill(gateway.name)
        gateway.start()
    assert until(lambda: any("sese.031" in header for header, _ in told(gateway)) or time.sleep(0.5), 60)
    assert not c.call("bank-b", "amend-offer", party="bank-b", reference="P-1", hold="HOLD_OFF")["hold"]
    if not sale()["hold"]:
        until(lambda: sale()["state"] == "STATE_SETTLED", 20)
        raise Broken(f"the desk's hold was confirmed 3 s after the release had come. The release has lifted it, and the sale is {sale()['state']}")
    return "the later hold stands"


run(scenario)
