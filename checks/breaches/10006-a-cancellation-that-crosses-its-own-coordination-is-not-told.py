#!/usr/bin/env python3
"""I15: "If one of more than two sides cancels, the rest see `KIND_SIDE_CANCELLED`". I13: a cancellation "works at either replica".

bank-a and bank-c each pay bank-b in one trade that bank-a coordinates. bank-a has instructed. It coordinates at one replica, and cancels at the
other, which has been paused for a moment and has yet to read that. Both calls succeed. bank-c is never told: its instruction shows as pending, waiting for
others, until its own deadline, and goes on keeping its cash. So a later funded payment of bank-c expires.

Cause: `told_of_cancellation` (crates/participant/src/snapshot/submissions/cancel.rs) picks the recipients from the replica's snapshot, which has no sides
yet. When the record is read, `note_cancellation` (core/instruction/life_cycle.rs) ends the coordination too, and nothing tells the sides that it has gained
meanwhile. The fix of 9804 covers only a coordination that is sequenced after the cancellation.

CONTROL=1 leaves out the pause."""
from desk import *
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-c", 100)
    c.fund("bank-a", 100)
    sides, twin = ["bank-a", "bank-b", "bank-c"], [it for it in c.nodes if it.startswith("bank-a")][1]
    legs = [leg("bank-a", "bank-b", 100), leg("bank-c", "bank-b", 100)]
    for round in range(8):
        name = {"coordinator": "bank-a", "trade_id": f"t{round}"}
        show = lambda: c.call("bank-c", "instruction", party="bank-c", **name)  # noqa: B023
        for party in sides:
            own = [it for it in legs if party in (it["sender"], it["receiver"])]
            must(c, party, "instruct", party=party, legs=own, settle_by=FAR, hold=party == "bank-a", priority="PRIORITY_HIGH", **name)
        assert until(lambda show=show: show()["state"] == "STATE_PENDING", 10)
        time.sleep(1)
        link = c.connect("bank-a", 1)
        c.send(link, "bank-a", "offset", {}), link.getresponse().read()
        CONTROL or c.send_signal(signal.SIGSTOP, twin)
        CONTROL or c.send(link, "bank-a", "cancel-instruction", dict(name, party="bank-a"))
        time.sleep(0.3)
        must(c, "bank-a", "coordinate", sides=sides, settle_by=FAR, **name)
        time.sleep(0.3)
        c.send(link, "bank-a", "cancel-instruction", dict(name, party="bank-a")) if CONTROL else c.send_signal(signal.SIGCONT, twin)
        assert json.load(link.getresponse()).get("state") == "STATE_CANCELLED"
        if until(lambda show=show: any("CANCELLED" in it for it in obstacles(show())), 8):
            continue
        other = {"coordinator": "bank-c", "trade_id": "other", "settle_by": soon(5)}
        for party in "bank-b", "bank-c":
            must(c, party, "instruct", party=party, legs=[leg("bank-c", "bank-b", 50)], **other)
        end = outcome(c.call("bank-c", "coordinate", sides=["bank-b", "bank-c"], wait=True, **other))
        raise Broken(f"13 s after the coordinator cancelled, a side is {show()['state']} and waits for {obstacles(show())}. Its funded payment of 50 EUR ended as {end}")
    return "the third side was told in all eight rounds"


run(scenario)
