#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: a call that does not name the ticket changes nothing.

An instruction and its confirmed cancellation are both lost with the log. A program that knows nothing of that repeats the `Instruct`.
The payment must not settle. With CONTROL=1 the instruction is from before the loss."""
import os
import time

from disaster import SEQUENCERS, copy_disks, go_on_from_the_copies, untold
from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=len(SEQUENCERS))
    c.up()
    key = {"coordinator": "b", "trade_id": "t"}

    def instruct(party):
        return c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], settle_by=FAR, **key)

    assert "error" not in instruct("b")
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    if CONTROL:
        instruct("a")
    time.sleep(1)
    copy_disks(c)
    assert "error" not in instruct("a")
    assert c.call("a", "cancel-instruction", party="a", **key)["state"] == "STATE_CANCELLED"
    time.sleep(1)
    go_on_from_the_copies(c)
    with untold(c):
        repeated = instruct("a")
    assert "error" not in instruct("b")
    c.fund("a", 100)
    if until(lambda: c.balance("b") == 100, 6):
        raise Broken("a repeat of an instruction whose cancellation had been confirmed was taken, and the payment settled")
    assert repeated["error"]["code"] == "LOG_RESUMED", repeated
    assert "error" not in instruct("a")
    assert until(lambda: c.balance("b") == 100, 30), "it does not settle even when it is given on purpose"
    return "the repeat was refused, and the payment waited until it was given on purpose"


run(scenario)
