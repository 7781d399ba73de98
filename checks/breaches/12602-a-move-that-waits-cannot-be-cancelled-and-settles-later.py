#!/usr/bin/env python3
"""X1, X10: a sese.020 is answered by a sese.027, and cancellations pass what waits. docs/integrate/iso20022.md: an `OWNI` settles at once.

Trigger: a bond's registrar is down. A custodian moves that bond to a client's account, gets no answer, and cancels the move. That gets no answer either,
for as long as the registrar is away. When it is back, 45 s later, the gateway submits the move again, which settles, and only then denies the
cancellation as too late. With CONTROL=1 the instruction is an ordinary delivery.

Cause: `move_between_accounts` in crates/iso20022/src/requests/own_accounts.rs used to give up after 30 s. It now begins new tries without end, and
does not look for a cancellation between them. That waits in its line, since `whose_offers_stand` lets it pass only if there is an offer.
"""

import time

from connectors import CONTROL, cancellation, codes, holdings, instruction
from gateway import Gateway
from harness import Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("accounts", "open", "bank-a/client-1", "--as", "bank-a")
    c.fund("bank-a", 100, "XS1", "registrar")
    gateway = Gateway(c, "bank-a")
    c.kill("registrar")
    time.sleep(4)
    other, kind = ("bank-b", "TRAD") if CONTROL else ("bank-a/client-1", "OWNI")
    gateway.put(instruction("M-1", "bank-a", other, "DELI", 100, kind=kind))
    time.sleep(2)
    gateway.put(cancellation("M-1", "bank-a", "DELI"))
    time.sleep(45)
    answers = len(gateway.got("", ">M-1<"))
    c.up("registrar")
    assert until(lambda: gateway.got("sese.027"), 40), gateway.log()
    time.sleep(2)
    if holdings(c, "bank-a").get("bank-a/client-1"):
        raise Broken(f"the gateway sent {answers} answers in the 45 s after the cancellation, then moved the bonds, and answered {codes(gateway.got('sese.027')[0])}")
    return "nothing has moved"


run(scenario)
