#!/usr/bin/env python3
"""N24, U1: an id whose coordination still stands is never REFUSED, and a pause never costs a right answer. The fixes of 3900 and 4203 leave this.

A coordinator with twins is answered PENDING for a coordination that lasts a minute, and that replica is then paused. The client repeats the call at the
twin, waits two seconds and hangs up. Its next try there has a nearer expiry, and is REFUSED where it should get ID_CONFLICT. The first replica then runs
on, the sides instruct, and the money moves.

Cause: the coordination was in one replica's memory, and a call that hung up took its logged expiry back, even if the other replica had logged it.
CONTROL=1 leaves out the repeat that hangs up."""
import os
import signal
import time

from harness import Broken, Cluster, leg, outcome, run, until

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    c = Cluster({"central-bank": 1, "venue": 2, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)
    name, sides = {"coordinator": "venue", "trade_id": "t1"}, ["a", "b"]
    terms = dict(name, expires_at=int(time.time() + 60) * SECOND)
    assert outcome(c.call("venue", "coordinate", sides=sides, **terms)) == "PENDING"
    c.send_signal(signal.SIGSTOP, "venue")
    if not CONTROL:
        link = c.connect("venue", 1)
        c.send(link, "venue", "coordinate", dict(terms, sides=sides, wait=True))
        time.sleep(2)
        link.close()
    time.sleep(2)
    again = outcome(c.call("venue", "coordinate", 1, sides=sides, expires_at=int(time.time() + 3) * SECOND, wait=True, **name))
    c.send_signal(signal.SIGCONT, "venue")
    time.sleep(2)
    for party in sides:
        c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **terms)
    if not until(lambda: c.balance("b") == 100, 10):
        raise Broken(f"the nearer expiry got {again}, and the pending coordination was lost without a crash")
    if again.startswith("REFUSED"):
        raise Broken(f"the twin said {again}, and the trade is now {c.shows('venue', 'venue', 't1')}")
    return f"the nearer expiry got {again}, and the trade settled"


run(scenario)
