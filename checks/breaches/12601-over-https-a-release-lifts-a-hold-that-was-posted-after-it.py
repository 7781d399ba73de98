#!/usr/bin/env python3
"""docs/integrate/dates.md: a change takes effect "never over one that its caller had not seen". docs/integrate/iso20022.md: messages about one
`TxId` take effect in their order, and `POST inbox` answers 202 "once the message is on the disk".

Trigger: the sequencers pause for a few seconds. A bank posts the release of a held sale, which gets no answer for as long as they do. It thinks
better of it, and 2 s later posts a hold, which gets 202 at once. When the log goes on, the release is stored behind the hold, lifts it, and the
sale settles. With CONTROL=1 the same two messages go into the inbox folder.

Cause: `Caller::accept` in crates/iso20022/src/https.rs waits for a read barrier in `clock_of_arrivals` before it stores a release, and not
before it stores a hold. The hold is the gateway's own change, so `is_outdated` does not protect it.
"""

import http.client
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor

from connectors import CONTROL, instruction, modification
from disaster import SEQUENCERS
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    keys, address = f"{c.dir}/nodes/bank-a/keys", c.ip + ":8443"
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--listen", address, "--certificate", keys + "/api.pem", "--key", keys + "/api.key")
    assert until(lambda: socket.socket().connect_ex((c.ip, 8443)) == 0, 10)

    def post(hold: bool) -> tuple[int, float]:
        began, message = time.time(), modification("S-1", "bank-a", hold)
        if CONTROL:
            gateway.put(message)
            return 202, 0
        link = http.client.HTTPSConnection(address, context=c.tls, timeout=60)
        link.request("POST", "/v1/bank-a/inbox", message, c.headers("bank-a"))
        return link.getresponse().status, time.time() - began

    def sale() -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference="S-1")

    gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100).replace("<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"))
    terms = {"party": "bank-b", "reference": "P-1", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
    c.call("bank-b", "make-offer", quantity=100, settle_by=FAR, hold=True, **terms)
    assert until(lambda: sale().get("state") == "STATE_PENDING", 20)

    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    first = ThreadPoolExecutor().submit(post, False)
    time.sleep(2)
    second = post(True)
    time.sleep(0.5)
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    assert first.result()[0] == second[0] == 202, (first.result(), second)
    assert until(lambda: len(gateway.got("sese.031")) == 2, 40), gateway.log()
    assert not c.call("bank-b", "amend-offer", party="bank-b", reference="P-1", hold="HOLD_OFF")["hold"]
    if until(lambda: sale()["state"] == "STATE_SETTLED", 5):
        raise Broken(f"the bank's last word was a hold, which got 202 in {second[1]:.1f} s. The release before it took {first.result()[1]:.1f} s, lifted it, and the sale has settled")
    return "the later hold stands"


run(scenario)
