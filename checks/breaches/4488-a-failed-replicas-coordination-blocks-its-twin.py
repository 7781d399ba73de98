#!/usr/bin/env python3
"""docs/integrate/instructions.md: a coordination without a settle-by time "lasts only as long as its call". This is what the fix of 3900 leaves.

A coordinator's replica is killed while such a call waits. The client goes to the twin with a fresh expiry, and gets ID_CONFLICT.

Cause: only the replica that logged an expiry takes it back (participant/src/snapshot/submissions/held_coordinations.rs), since its twin cannot tell
a failure from a pause. With CONTROL=1 the client hangs up before the replica is killed."""
import os
import time

from harness import Broken, Cluster, leg, outcome, run, until

NAME = {"coordinator": "venue", "trade_id": "t"}


def scenario():
    c = Cluster({"central-bank": 1, "venue": 2, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)

    def coordination():
        return dict(NAME, sides=["a", "b"], expires_at=c.now("a") + 60 * 10**6, wait=True)

    link = c.connect("venue")
    c.send(link, "venue", "coordinate", coordination())
    time.sleep(2)
    if os.environ.get("CONTROL"):
        link.close()
    time.sleep(2)
    c.kill("venue")
    for party in "ab":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **NAME)
    again = c.call("venue", "coordinate", 1, **coordination())
    if outcome(again) == "error ID_CONFLICT" and not until(lambda: c.balance("b") == 100, 5):
        raise Broken(f"the first call is over and nothing settles, yet the next got ID_CONFLICT: {again['error']['message']}")
    assert outcome(again) == "COMMITTED", again
    return "the second coordination committed"


run(scenario)
