#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Messages about one `TxId` take effect in that order, and others side by side." The brief: one member's pause
must not spread a backlog to the parties that trade with it.

A bond's registrar is down. A custodian's gateway is given 6,200 moves of that bond between its own accounts. It is then given the release
of a matched, funded delivery of cash to another bank, which needs nothing of that registrar and has 60 s left. The gateway deletes the
file, calls nobody and logs nothing. The delivery expires, still on hold. Every new sese.023 waits in the same way.

Cause: `move_between_accounts` in crates/iso20022/src/requests/own_accounts.rs keeps its place in the lane while `settle` retries
NODE_SILENT, for 30 s. `Queue` in queue.rs has 2,048 places for all instructions, releases and priorities, whomever they wait for. So each
2,048 moves stop the gateway for 30 s.

With CONTROL=1 the registrar is down just the same, and there are 100 moves."""

import time

from connectors import instruction, many, modification, told
from gateway import Gateway
from harness import Broken, Cluster, run, until
from services import CONTROL


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("accounts", "open", "bank-a/client-1", "--as", "bank-a")
    c.fund("bank-a", 10**9, "XS1", "registrar")
    c.fund("bank-a", 1000)
    gateway = Gateway(c, "bank-a", "--as", "bank-a", "--messages-per-file", "1000")
    terms = {"reference": "PAY", "instrument": "EUR", "quantity": 500, "settle_by": c.now("bank-a") + 70 * 10**6}
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_DELIVER", counterparty="bank-b", hold=True, **terms)
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_RECEIVE", counterparty="bank-a", **terms)

    def state() -> str:
        return c.call("bank-a", "offer", party="bank-a", reference="PAY")["state"]

    assert until(lambda: state() == "STATE_PENDING", 5)
    c.kill("registrar")
    time.sleep(2)
    gateway.put(many([instruction(f"M-{n}", "bank-a", "bank-a/client-1", "DELI", 1, kind="OWNI") for n in range(100 if CONTROL else 6200)]))
    gateway.put(modification("PAY", "bank-a", hold=False))
    assert until(lambda: not list((gateway.folder / "inbox").iterdir()), 20)
    spare = (terms["settle_by"] - c.now("bank-a")) / 1e6
    assert spare > 40, spare
    assert until(lambda: state() in ("STATE_SETTLED", "STATE_EXPIRED") or time.sleep(0.5), 90), state()
    if state() != "STATE_SETTLED":
        answers = sum("sese.031" in header for header, _ in told(gateway))
        raise Broken(f"the gateway took the release {spare:.0f} s before the deadline, and has sent {answers} answers to it. The funded delivery has expired")
    return "the release passed the moves"


run(scenario)
