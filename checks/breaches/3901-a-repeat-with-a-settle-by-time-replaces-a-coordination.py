#!/usr/bin/env python3
"""instructions.md: "While an instruction or a coordination is open, a repeat with another `expires_at` or `settle_by` gets `ID_CONFLICT`".
api.md: only a crash loses what was answered PENDING. (I30, E9)

Trigger: no fault. `Coordinate` with `expires_at` ten minutes ahead is answered PENDING. So is a repeat with `settle_by` 3 s ahead. That drops
the first without a word and closes the id, so the funded sides, which instruct in good time, never settle. It is the same with twins.

Cause: the fix of 3000 compares only `Term::Once` with the coordination that stands (`coordinate` in participant-node/src/service/submit.rs,
and `keep_to` in participant/src/snapshot/submissions/trade_command.rs). In the other order the repeat is refused.

CONTROL=1 gives the repeat's time as `expires_at`.
"""
import os
import time

from harness import Broken, Cluster, leg, outcome, run, until


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)
    key, now = {"coordinator": "central-bank", "trade_id": "t"}, int(c.call("a", "offset")["now"])
    expiry = now + 600 * 10**6

    def coordinate(**more):
        return outcome(c.call("central-bank", "coordinate", sides=["a", "b"], **key, **more))

    assert coordinate(expires_at=expiry) == "PENDING"
    repeat = coordinate(**{"expires_at" if os.environ.get("CONTROL") else "settle_by": now + 3 * 10**6})
    time.sleep(5)
    for party in "ab":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], expires_at=expiry, **key)
    if not until(lambda: c.balance("b") == 100, 8):
        raise Broken(f"the repeat got {repeat}, nothing settled, and the first call now gets {coordinate(expires_at=expiry)}")
    return f"the repeat got {repeat}, and the trade committed"


run(scenario)
