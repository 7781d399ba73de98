#!/usr/bin/env python3
"""docs/integrate/dates.md: "A change takes effect at most once, and never over one that its caller had not seen".

A payment is instructed on hold, released with an id and `if_revision` 0, and held again. `resume-log` loses all three. The bank
instructs it again, on hold. The job that released it has lost its answer, and repeats the same call. The payment must not settle.

CONTROL=1 keeps the instruction in the resumed log, and loses only the two changes.
"""
import os
import time

from disaster import copy_disks, go_on_from_the_copies, untold
from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=4)
    c.up()
    key = {"coordinator": "b", "trade_id": "t"}

    def instruct(party, **more):
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], settle_by=FAR, **key, **more)

    def amend(**change):
        return c.call("a", "amend-instruction", party="a", **key, **change)

    instruct("b")
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    if CONTROL:
        instruct("a", hold=True)
    time.sleep(1)
    copy_disks(c)
    instruct("a", hold=True)
    release = {"hold": "HOLD_OFF", "change_id": "r1", "if_revision": 0}
    assert not amend(**release)["hold"]
    assert amend(hold="HOLD_ON", change_id="h1")["hold"]
    time.sleep(1)
    go_on_from_the_copies(c)
    instruct("a", hold=True)
    assert c.call("a", "instruction", party="a", **key)["hold"]
    with untold(c):
        amend(**release)
    instruct("b")
    c.fund("a", 100)
    if until(lambda: c.balance("b") == 100, 6):
        raise Broken("one release took effect twice, the second time over a confirmed hold, and the payment settled")
    return "the later hold stands"


run(scenario)
