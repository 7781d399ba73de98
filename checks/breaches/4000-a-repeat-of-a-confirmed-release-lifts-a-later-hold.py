#!/usr/bin/env python3
"""N48, N49, and dates.md on `change_id`: "The same change under the same id takes effect once. A repeat succeeds with the present status,
which may show a later change."

Trigger: two desks release one instruction at the same moment, each under a `change_id` of its own and without `if_revision`. Both calls
succeed. The party then holds the instruction again. A repeat of the two releases, with their ids, lifts that hold, and the cash leaves.
No node fails.

Cause: `Revising::next` (participant/src/commands/revising.rs) answers a call that another has overtaken with success if all is as it asks
(`gives_way() && is_met`). Nothing records its id, so the repeat passes for a new change.

With CONTROL=1 the two releases are sent one after the other.
"""
import json
import os

from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    for number in range(5):
        key = {"coordinator": "b", "trade_id": f"t{number}"}
        for party in "ab":
            assert "error" not in c.call(party, "instruct", party=party, hold=party == "a", legs=[leg("a", "b", 100)], settle_by=FAR, **key)
        assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
        seen = c.call("a", "offset", before_change=True)["offset"]
        releases = [dict(key, party="a", hold="HOLD_OFF", as_of=seen, change_id=desk) for desk in ("desk-1", "desk-2")]
        if CONTROL:
            answers = [c.call("a", "amend-instruction", **release) for release in releases]
        else:
            links = [c.connect("a") for _ in releases]
            for link, release in zip(links, releases, strict=True):
                c.send(link, "a", "amend-instruction", release)
            answers = [json.load(link.getresponse()) for link in links]
        assert all(answer.get("hold") is False for answer in answers), answers
        assert c.call("a", "amend-instruction", party="a", hold="HOLD_ON", change_id="stop", **key)["hold"]
        for release in releases:
            c.call("a", "amend-instruction", **release)
    c.fund("a", 500)
    until(lambda: c.balance("b") == 500, 5)
    if paid := c.balance("b"):
        raise Broken(f"repeats of releases that had succeeded lifted {paid // 100} of 5 later holds, and {paid} EUR were paid")
    return "the holds stand"


run(scenario)
