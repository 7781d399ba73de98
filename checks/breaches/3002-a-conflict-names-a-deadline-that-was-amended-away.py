#!/usr/bin/env python3
"""ID_CONFLICT says that an instruction stands until a time that it no longer has, and the trade settles after that time.

Promise (I30): instructions.md: "a repeat with another `expires_at` or `settle_by` gets `ID_CONFLICT`, whose `standing_deadline` has
the time that stands."

Trigger: no fault. A party instructs and coordinates with 6 s, and extends that to a day. A repeat with a third time is told that the
id "stands until" the old one, and to take a new id once it has run out. The trade settles later, so whoever did that pays twice.

Cause: `keep_deadlines` (participant/src/core/instruction/life_cycle.rs) stores a time for each role in DEADLINES, which
`on_controls_amended` (controls.rs) never updates, and which `check_deadline` (snapshot/submissions/dedup.rs) prefers.

CONTROL=1 has the party coordinate only at the end, so that it has one role when it repeats.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)
    key, legs = {"coordinator": "a", "trade_id": "t"}, [leg("a", "b", 100)]
    soon = int(c.call("a", "offset")["now"]) + 6 * 10**6
    assert "error" not in c.call("a", "instruct", party="a", legs=legs, settle_by=soon, **key)
    if not CONTROL:
        assert "error" not in c.call("a", "coordinate", sides=["a", "b"], settle_by=soon, **key)
    assert int(c.call("a", "amend-instruction", party="a", settle_by=FAR, **key)["settle_by"]) == FAR
    error = c.call("a", "instruct", party="a", legs=legs, settle_by=soon + 60 * 10**6, **key)["error"]
    time.sleep(7)
    assert "error" not in c.call("b", "instruct", party="b", legs=legs, settle_by=FAR, **key)
    if CONTROL:
        assert "error" not in c.call("a", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    assert until(lambda: c.balance("b") == 100, 10)
    if int(error["standing_deadline"]["at"]) != FAR:
        raise Broken("it stood until {} and has now settled, after the time in: {}".format(FAR, error["message"]))
    return "the conflict names the amended time"


run(scenario)
