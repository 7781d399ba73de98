#!/usr/bin/env python3
"""Promises C30 (libraries move to the other endpoint), G14, and C34: OVERLOADED says that "the ledger cannot take more now".

Trigger: an ordinary fault. The first of bank-a's two replicas is cut off from the sequencers while 40 of its calls are on their way. It reports that it is not
ready, its twin is well, and the ledger is idle. For as long as the cut lasts, it answers every instruction, coordination and offer that has 10 s or more
to settle with OVERLOADED, and not NOT_READY. The command line, like the Rust library, marks its calls as patient, so each is held there for 20 s before the
twin is tried. A funded, agreed delivery with 15 s to settle expires. With CONTROL=1 the same replica is cut off with 5 calls on their way, and it settles at once.

Cause: the send window of 32 (crates/stream/src/admission/in_flight.rs) stays full, since nothing comes back. `AdmissionControl::glance` in
crates/stream/src/admission.rs defers such calls, and a deferral ends as OVERLOADED. Only `Shared::send` in crates/participant-node/src/shared.rs asks
`reaches_leader`, and they never get there. An overload moves no later call to the twin (crates/client/src/client.rs).
"""
import os
import time

from harness import FAR, Broken, Cluster, run, until
from strain import exchange
from uplink import Uplink


def by_command(c):
    terms, sale = ("--id", "t1", "--settle-within", "15s"), "7 XS1 from bank-a to bank-b"
    c.cli("instruct", "--as", "bank-b", "--coordinator", "bank-b", *terms, "--no-wait", sale)
    c.cli("coordinate", "--as", "bank-b", *terms, "--no-wait", "bank-a", "bank-b")
    return "the command said: " + " ".join(c.cli("instruct", "--as", "bank-a", "--coordinator", "bank-b", *terms, sale, check=False).split())[:130]


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    c.fund("bank-a", 1000, "XS1", "registrar")
    uplink.flows.clear()
    offer = {"party": "bank-a", "direction": "DIRECTION_DELIVER", "counterparty": "bank-b", "instrument": "XS1", "quantity": 1, "settle_by": FAR}
    exchange(c, "bank-a", [{"make_offer": dict(offer, reference=f"earlier-{n}")} for n in range(5 if os.environ.get("CONTROL") else 40)])
    assert until(lambda: not c.health("bank-a")["ready"], 10) and c.health("bank-a-1")["ready"]
    began = time.time()
    said, took = globals().get("SELL", by_command)(c), time.time() - began
    if not until(lambda: c.balance("bank-b", "XS1") == 7, 3):
        assert c.health("bank-a-1")["ready"], "the twin is not well"
        raise Broken(f"a funded delivery expired on an idle ledger, although the seller's other replica was well. After {took:.0f} s {said}")
    return f"it settled through the twin after {took:.0f} s"


run(scenario)
