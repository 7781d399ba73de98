#!/usr/bin/env python3
"""X5, X10: a kill of the gateway at any moment loses nothing, and messages about one `TxId` take effect in their order.
docs/integrate/iso20022.md: a release is denied only "if the offer has been changed by other means since the message came".

Trigger: one file asks to cancel matched sales, and then withdraws those requests with releases. The gateway is killed as it works on it, and starts again.
Releases are denied with "Another change has followed this request", although only the gateway has changed anything. The requests to cancel stand, so
the buyer can still cancel those trades. With CONTROL=1 there is no kill.

Cause: `cancel` in crates/iso20022/src/requests/changes.rs counts a revision as its own only if it is above the one that it has just read. If the call had
taken effect before the kill, it is not, and `Revisions` keeps it for somebody else's.
"""

import time

from connectors import CONTROL, cancellation, instruction, many, modification, told
from gateway import Gateway
from harness import FAR, Broken, Cluster, run, until

SALES = range(300)


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--messages-per-file", "1000")
    gateway.put(many([instruction(f"S-{n}", "bank-a", "bank-b", "DELI", 1 + n) for n in SALES]))
    terms = {"party": "bank-b", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-a", "instrument": "XS1", "settle_by": FAR, "hold": True}
    for n in SALES:
        c.call("bank-b", "make-offer", reference=f"P-{n}", quantity=1 + n, **terms)

    def sale(n: int) -> dict:
        return c.call("bank-a", "offer", party="bank-a", reference=f"S-{n}")

    def answers() -> set[str]:
        return {document for header, document in told(gateway) if "sese.031" in header}

    assert until(lambda: all(sale(n).get("state") == "STATE_PENDING" for n in SALES), 30)
    gateway.put(many([cancellation(f"S-{n}", "bank-a", "DELI") for n in SALES] + [modification(f"S-{n}", "bank-a", hold=False) for n in SALES]))
    if not CONTROL:
        end = time.time() + 20
        while not sale(0)["hold"]:
            assert time.time() < end, "the cancellation was missed"
        c.kill(gateway.name)
        gateway.start()
    assert until(lambda: len(answers()) >= len(SALES), 60), gateway.log()
    if denied := sum("Another change has followed" in it for it in answers()):
        raise Broken(f"only the gateway has changed these sales, yet {denied} of {len(SALES)} releases were denied, and {sum(sale(n)['hold'] for n in SALES)} sales are still held")
    return "every release has taken effect"


run(scenario)
