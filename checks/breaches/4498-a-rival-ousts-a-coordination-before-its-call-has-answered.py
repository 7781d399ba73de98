#!/usr/bin/env python3
"""docs/integrate/api.md: "`PENDING` means that the log has it."

A coordination is PENDING at one replica, whose link then stalls. At the twin a repeat hangs up, and a rival
with an early settle-by time is taken. Both sides instruct long before the first call's expiry, and nothing settles.

Cause: the coordination was in one replica's memory, and the repeat told the log that all calls were over. CONTROL=1 leaves out the stall."""
import os
import time

from harness import Broken, Cluster, leg, outcome, run, until
from uplink import Uplink


def scenario():
    c = Cluster({"central-bank": 1, "venue": 2, "a": 1, "b": 1}, sequencers=4)
    uplink = Uplink(c, "venue")
    c.up()
    c.fund("a", 100)
    name, sides = {"coordinator": "venue", "trade_id": "t"}, ["a", "b"]
    terms = dict(name, expires_at=c.now("a") + 60 * 10**6)
    assert outcome(c.call("venue", "coordinate", sides=sides, **terms)) == "PENDING"
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        uplink.flows.clear()
    link = c.connect("venue", 1)
    c.send(link, "venue", "coordinate", dict(terms, sides=sides, wait=True))
    time.sleep(0.7)
    link.close()
    time.sleep(1.3)
    rival = outcome(c.call("venue", "coordinate", 1, sides=sides, settle_by=c.now("a") + 3 * 10**6, **name))
    uplink.flows.set()
    time.sleep(4)
    for party in sides:
        c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **terms)
    if not until(lambda: c.balance("b") == 100, 10):
        assert rival == "PENDING", rival
        raise Broken("the rival was taken, and the pending coordination never settled")
    return f"the rival got {rival}, and the trade settled"


run(scenario)
