#!/usr/bin/env python3
"""I24, N39: an allegement goes when its instruction ends, and a stream leaves out one that has expired.

Trigger: no fault. Two sides give different settle-by times. Both instructions expire at the earlier one. The side that
gave it is still shown the other's allegement, by GetInstruction and by a new stream, until the later time.
Cause: `enter` in participant/src/core/instruction/life_cycle.rs keeps the allegements of a case that expires, and
`announce_expiry` in shared_expiry.rs does not tell a party whose own time has lapsed.
CONTROL=1 gives both sides the same time.
"""
import json
import os
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    soon, key = int((time.time() + 6) * 1e6), {"coordinator": "a", "trade_id": "t"}

    def status(party):
        return c.call(party, "instruction", party=party, **key)

    for party, settle_by in ("a", soon), ("b", soon if os.environ.get("CONTROL") else FAR):
        assert outcome(c.call(party, "instruct", party=party, legs=[leg("a", "b", 5)], settle_by=settle_by, **key)) == "PENDING"
    assert until(lambda: status("a")["allegements"], 5)
    assert until(lambda: all(status(party)["state"] == "STATE_EXPIRED" for party in "ab"), 20)
    time.sleep(10)
    link = c.connect("a")
    c.send(link, "a", "updates/stream", {"party": "a", "allegements": True})
    streamed = json.loads(link.getresponse().readline())["allegements"]
    if streamed or status("a")["allegements"]:
        raise Broken(f"10 s after both expired, a new stream has {len(streamed)} allegement, and the status {len(status('a')['allegements'])}")
    return "the allegement has gone"


run(scenario)
