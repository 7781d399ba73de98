#!/usr/bin/env python3
"""A small member has left: governance has suspended it and released its archive. The object store goes away, and 5 s later every node dies.
All but that member come back with their disks whole. Trades must go on within 30 s with no operator. With CONTROL=1 the store dies together with the rest."""
import time

from harness import run
from sites import CONTROL, Payments, cluster


def scenario() -> str:
    c = cluster()
    payments = Payments(c)
    c.cli("govern", "suspend", "--member", "small-bank")
    c.cli("govern", "release-archive", "small-bank")
    c.kill("small-bank")
    time.sleep(2)
    if not CONTROL:
        c.kill("objects-0")
    time.sleep(5)
    c.kill(*list(c.processes))
    time.sleep(2)
    c.start(*[node for node in c.nodes if node != "small-bank"])
    payments.must_flow_within(30, "every sequencer and the store came back whole")
    return "trades go on without an operator"


run(scenario)
