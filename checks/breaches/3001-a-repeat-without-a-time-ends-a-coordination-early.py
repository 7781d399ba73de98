#!/usr/bin/env python3
"""A repeat with no time cuts a standing coordination's ten minutes to 30 s, and closes its id for ever. Nobody is told.

Promise (I30, N24, E9): instructions.md: "A repeat cannot change a time", and "A repeat with no time is taken if the first call had
no settle-by time." api.md: "An id whose instruction or coordination still stands is never refused", and only a crash loses a PENDING.

Trigger: no fault. `Coordinate` with `expires_at` ten minutes ahead is answered PENDING, and so is its repeat with no time. The sides
instruct 35 s later. Nothing settles, and the first call, made again as it was, gets REFUSED over nine minutes before its expiry.
It happens with one replica and with twins (REPLICAS=2).

Cause: `advance` (participant/src/snapshot/submissions/trade_command.rs) skips the comparison with the held coordination if the call
`has_default_expiry`, and does not adopt the standing time. After 30 s `go_on` (commands/submit.rs) logs a refusal, and `file_refusal`
(core/instruction/life_cycle.rs) spares only a coordination with a settle-by time.

CONTROL=1 leaves out the repeat.
"""
import os
import time

from harness import Broken, Cluster, leg, outcome, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": int(os.environ.get("REPLICAS", 1)), "a": 1, "b": 1}, sequencers=4)  # noqa: PLW1508
    c.up()
    c.fund("a", 100)
    key = {"coordinator": "central-bank", "trade_id": "t"}
    expiry = int(c.call("a", "offset")["now"]) + 600 * 10**6

    def coordinate(**more):
        return c.call("central-bank", "coordinate", sides=["a", "b"], **key, **more)

    assert outcome(coordinate(expires_at=expiry)) == "PENDING"
    if not CONTROL:
        assert outcome(coordinate()) == "PENDING"
    time.sleep(35)
    for party in "ab":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], expires_at=expiry, **key)
    answer = coordinate(expires_at=expiry, wait=True)
    if outcome(answer) != "COMMITTED":
        raise Broken("the funded trade is {}, {} s before its expiry".format(outcome(answer), int((expiry - int(answer["offset"])) / 1e6)))
    return "the coordination kept its time, and the trade committed"


run(scenario)
