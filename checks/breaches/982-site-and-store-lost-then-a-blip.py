#!/usr/bin/env python3
"""The site that has the object store is lost, and trades go on. Then the surviving sequencers lose touch for 0.75 s, here because one is frozen
for less than what counts as a pause. No witness can vouch. Trades must go on within 20 s. With CONTROL=1 they stay in touch."""
import signal
import time

from harness import run
from sites import CONTROL, Payments, cluster, sequencers


def scenario() -> str:
    c = cluster()
    payments = Payments(c)
    payments.lose_a_site("objects-0")
    if not CONTROL:
        follower = sequencers(c)[-1]
        c.send_signal(signal.SIGSTOP, follower)
        time.sleep(0.75)
        c.send_signal(signal.SIGCONT, follower)
    payments.must_flow_within(20, "a silence of 0.75 s")
    return "trades go on after the loss of a site and a short silence"


run(scenario)
