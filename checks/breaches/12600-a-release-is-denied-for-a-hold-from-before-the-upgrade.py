#!/usr/bin/env python3
"""O44: a gateway's folder carries over an upgrade, and holds keep their meaning. docs/integrate/iso20022.md: a release is denied only
"if the offer has been changed by other means since the message came".

Trigger: a sale was put on hold with a sese.030 under format 7. After the upgrade its release waits in the inbox, here while the gateway is
being replaced, and the buyer's instruction matches it meanwhile. Nobody has amended it. The release is denied with "Another change has
followed this request", and the sale stays on hold. With CONTROL=1 the hold is given after the upgrade. Needs $FORMAT_7_HARBOURLINE.

Cause: `Revisions::show` in crates/iso20022/src/requests/revisions.rs. A note of format 7 has no `shown`, so the first change of any kind that
the stream shows counts the offer's old revision as a foreign one, made at the offset of that change.
"""

import re
import signal
import time

from connectors import CONTROL, instruction, modification
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until
from releases import release


def scenario() -> str:
    def sale() -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference="S-1")

    def hold() -> None:
        gateway.put(modification("S-1", "bank-a", hold=True))
        assert until(lambda: gateway.got("sese.031"), 20) and sale()["hold"]

    with release(7):
        c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
        c.up()
        c.fund("bank-a", 100, "XS1", "registrar")
        gateway = Gateway(c, "bank-a")
        gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100))
        assert until(lambda: gateway.got("sese.024"), 20)
        if not CONTROL:
            hold()
        gateway.stop()
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade", check=False)
    gateway.start()
    if CONTROL:
        hold()
    gateway.stop()
    gateway.empty()
    gateway.put(modification("S-1", "bank-a", hold=False))
    time.sleep(2)
    terms = {"party": "bank-b", "reference": "P-1", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1"}
    c.call("bank-b", "make-offer", quantity=100, settle_by=FAR, **terms)
    assert until(lambda: sale().get("state") == "STATE_PENDING", 20), sale()
    time.sleep(2)
    gateway.start()
    assert until(lambda: gateway.got("sese.031"), 20), gateway.log()
    if not until(lambda: sale()["state"] == "STATE_SETTLED", 8):
        why = re.findall("<AddtlRsnInf>(.*?)<", gateway.got("sese.031")[-1])
        raise Broken(f"nobody has amended the sale since its release came, yet that was answered {why}, and the funded sale is still on hold")
    return "the release has taken effect"


run(scenario)
