#!/usr/bin/env python3
"""docs/integrate/instructions.md: a coordination "stands until it expires, even if its call hangs up", and either replica sees it through.

A coordinator's replica is killed while a call without a settle-by time waits. The client goes to the twin with a fresh expiry, and gets ID_CONFLICT.
That is true only if the first coordination then settles the trade.

Cause: the coordination was in that replica's memory, and only its expiry in the log. With CONTROL=1 the client hangs up before the replica is killed."""
import os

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
    until(lambda: c.call("venue", "instruction", 1, party="venue", **NAME).get("sides"), 10)
    if os.environ.get("CONTROL"):
        link.close()
    c.kill("venue")
    again = c.call("venue", "coordinate", 1, **coordination())
    assert outcome(again) == "error ID_CONFLICT", again
    for party in "ab":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **NAME)
    if not until(lambda: c.balance("b") == 100, 20):
        raise Broken(f"nothing settles, yet the twin said ID_CONFLICT: {again['error']['message']}")
    return "the twin saw the first coordination through"


run(scenario)
