#!/usr/bin/env python3
"""One site of three is lost, and trades go on. Then a surviving sequencer is stopped cleanly, and started again at once on its own disk.
Trades must go on within 20 s. With CONTROL=1 nothing restarts."""
import signal

from harness import run
from sites import CONTROL, Payments, cluster, sequencers


def scenario() -> str:
    c = cluster()
    payments = Payments(c)
    payments.lose_a_site()
    if not CONTROL:
        follower = sequencers(c)[-1]
        c.kill(follower, number=signal.SIGTERM)
        c.start(follower)
    payments.must_flow_within(20, "a clean restart")
    return "trades go on after the loss of a site and a restart"


run(scenario)
