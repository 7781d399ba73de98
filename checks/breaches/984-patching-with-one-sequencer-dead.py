#!/usr/bin/env python3
"""One sequencer and a small member are dead. The other sequencers are restarted cleanly, one at a time, as for a patch of the operating system.
Trades must go on after each. With CONTROL=1 no sequencer is dead."""
import signal

from harness import run
from sites import CONTROL, Payments, cluster, sequencers


def scenario() -> str:
    c = cluster()
    payments = Payments(c)
    c.kill("small-bank")
    if not CONTROL:
        c.kill(sequencers(c)[-1])
    for count, node in enumerate(sequencers(c), 1):
        c.kill(node, number=signal.SIGTERM)
        c.start(node)
        c.becomes_ready(node, 10)
        payments.must_flow_within(10, f"{count} clean restarts, one at a time")
    return "all were restarted, and trades go on"


run(scenario)
