#!/usr/bin/env python3
"""docs/integrate/dates.md: a change never takes effect "over one that its caller had not seen".

A release is in the inbox of a gateway that stalls for a moment. The desk then holds the offer, which is confirmed. The gateway takes the file
within a second of its coming, and lifts the later hold. With CONTROL=1 it stalls for 3 s.

Cause: a file's age counts only if it is over a second."""
import signal
import time

from connectors import CONTROL, instruction, modification
from gateway import Gateway
from harness import Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    gateway, name = Gateway(c, "bank-a"), {"party": "bank-a", "reference": "S-1"}
    gateway.put(instruction("S-1", "bank-a", "bank-b", "DELI", 100).replace("<SttlmParams>", "<SttlmParams><HldInd><Ind>true</Ind></HldInd>"))
    assert until(lambda: gateway.got("sese.024"), 10)
    c.send_signal(signal.SIGSTOP, gateway.name)
    gateway.put(modification("S-1", "bank-a", hold=False))
    time.sleep(0.1)
    assert c.call("bank-a", "amend-offer", hold="HOLD_ON", **name)["hold"]
    time.sleep(3 if CONTROL else 0)
    c.send_signal(signal.SIGCONT, gateway.name)
    assert until(lambda: gateway.got("sese.031"), 20)
    if until(lambda: not c.call("bank-a", "offer", **name)["hold"], 3):
        raise Broken("the bank's last word was a hold, which was confirmed, and the earlier release has lifted it")
    return "the later hold stands"


run(scenario)
