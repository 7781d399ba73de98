#!/usr/bin/env python3
"""E9, C3: a trade that was answered PENDING is lost only by a crash of its node, and other terms under its id are an ID_CONFLICT.

The nodes run this build, and format 5 is still in force. A coordinator with twins is answered PENDING for a coordination that lasts a minute. A repeat
of it, which waits for the outcome, hangs up. A call with a settle-by time 3 s ahead is then taken, and ends the first. Both sides instruct in good time,
and nothing settles. This is 3901 again.

Cause: until format 6, a call that hangs up takes its expiry back with a read barrier, although another call with that expiry is still open. That one
cannot undo the barrier, so `is_outlasted` (participant/src/snapshot/submissions/held_coordinations.rs) lets any rival pass at the twin.
CONTROL=1 leaves out the repeat. $FORMAT_5_HARBOURLINE names the last release, which founds the ledger."""
import os
import time

import harness
from harness import Broken, Cluster, leg, outcome, run, until

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    new, harness.BINARY = harness.BINARY, os.path.abspath(os.environ["FORMAT_5_HARBOURLINE"])
    c = Cluster({"central-bank": 1, "venue": 2, "a": 1, "b": 1}, sequencers=4)
    harness.BINARY = new
    c.up()
    c.fund("a", 100)
    name, sides = {"coordinator": "venue", "trade_id": "t1"}, ["a", "b"]
    terms = dict(name, expires_at=int(time.time() + 60) * SECOND)
    assert outcome(c.call("venue", "coordinate", sides=sides, **terms)) == "PENDING"
    if not CONTROL:
        link = c.connect("venue")
        c.send(link, "venue", "coordinate", dict(terms, sides=sides, wait=True))
        time.sleep(2)
        link.close()
    time.sleep(2)
    rival = outcome(c.call("venue", "coordinate", 1, sides=sides, settle_by=int(time.time() + 3) * SECOND, **name))
    time.sleep(4)
    for party in sides:
        c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **terms)
    if not until(lambda: c.balance("b") == 100, 10):
        raise Broken(f"the rival got {rival}, and the pending coordination is {c.shows('venue', 'venue', 't1')} long before its expiry")
    return f"the rival got {rival}, and the trade settled"


run(scenario)
