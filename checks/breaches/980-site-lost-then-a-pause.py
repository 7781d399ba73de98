#!/usr/bin/env python3
"""One site of three is lost, and trades go on. Then a surviving sequencer is frozen for 1.5 s, as by a live migration. One of the cash issuer's two
replicas was in the lost site, so the participants cannot vouch. Trades must go on within 20 s. With CONTROL=1 nothing is frozen."""
import signal
import time

from harness import run
from sites import CONTROL, Payments, cluster, sequencers


def scenario() -> str:
    c = cluster()
    payments = Payments(c)
    payments.lose_a_site()
    if not CONTROL:
        follower = sequencers(c)[-1]
        c.send_signal(signal.SIGSTOP, follower)
        time.sleep(1.5)
        c.send_signal(signal.SIGCONT, follower)
    payments.must_flow_within(20, "a pause of 1.5 s")
    return "trades go on after the loss of a site and a pause"


run(scenario)
