#!/usr/bin/env python3
"""Promises G21, G14 and C30: NODE_SILENT says that a node which the trade needs is not answering, and libraries move to the other endpoint.

Trigger: two ordinary faults that overlap. bank-b's node restarts, and while it is away the first of bank-a's two replicas is cut off from the sequencers.
bank-b comes back, and bank-a's twin trades with it. But for as long as the cut lasts, the first replica, which reports that it is not ready, answers every
trade with bank-b with NODE_SILENT, and not NOT_READY. Clients take that for the counterparty's fault and stay, so a funded payment is never made.
With CONTROL=1 the replica is cut off only once bank-b is back, and the client moves over.

Cause: `AdmissionControl::hears` in crates/stream/src/admission.rs goes by the last word of a leader however old it is ("Who is silent is kept"), and is asked
before anything asks whether the node hears the log. Neither library leaves a replica at NODE_SILENT.
"""
import json
import os
import time

from harness import Broken, Cluster, leg, outcome, run, until
from uplink import Uplink


def by_command(c):
    said = c.cli("submit", "--as", "bank-a", "--id", "t1", "--expires-in", "15s", "--timeout", "25s", "7 EUR from bank-a to bank-b", check=False)
    return " ".join(said.split())[:160]


def one_try(c):
    link = c.connect("bank-a")
    c.send(link, "bank-a", "submit", {"submitter": "bank-a", "trade_id": f"probe{time.time_ns()}", "legs": [leg("bank-a", "bank-b", 10**6)], "expires_at": int(time.time() * 1e6) + 10**7, "wait": True})
    return outcome(json.load(link.getresponse()))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    c.fund("bank-a", 1000), c.grant("bank-b", "bank-a", "EUR")
    time.sleep(3), c.kill("bank-b"), time.sleep(1)
    assert until(lambda: one_try(c) == "error NODE_SILENT", 15), "bank-b was never called silent"
    if not os.environ.get("CONTROL"):
        uplink.flows.clear()
    c.up("bank-b"), time.sleep(1), uplink.flows.clear()
    assert until(lambda: not c.health("bank-a")["ready"], 10)
    through_the_twin = lambda id: outcome(c.call("bank-a", "submit", 1, submitter="bank-a", trade_id=id, legs=[leg("bank-a", "bank-b", 100)], wait=True))
    assert through_the_twin("before") == "COMMITTED"
    began = time.time()
    said, took = globals().get("PAY", by_command)(c), time.time() - began
    assert through_the_twin("after") == "COMMITTED"
    if not until(lambda: c.balance("bank-b") == 207, 2):
        raise Broken(f"a funded payment was not made in {took:.0f} s, although bank-b and bank-a's other replica were well. The first replica says {one_try(c)}, and the client: {said}")
    return f"it was paid through the twin after {took:.0f} s"


run(scenario)
