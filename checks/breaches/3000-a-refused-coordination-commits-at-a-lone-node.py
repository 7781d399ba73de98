#!/usr/bin/env python3
"""A node without a twin takes a repeat of a coordination with a later expiry, says REFUSED while that stands, and then commits it.

Promise (I30, N24, C2): instructions.md: "While an instruction or a coordination is open, a repeat with another `expires_at` or
`settle_by` gets `ID_CONFLICT`". api.md: "An id whose instruction or coordination still stands is never refused."

Trigger: no fault. A coordinator waits for its sides with 4 s. It repeats the call with 60 s, and is told PENDING. The first call
then gets REFUSED, and the trade commits once the sides instruct. api.md does warn against giving a later expiry, but the
ID_CONFLICT is the promised guard against that slip. Twins take the repeat too, and give the ID_CONFLICT to the first call.

Cause: `advance` (participant/src/snapshot/submissions/trade_command.rs) turns away only an earlier expiry, and sees a later one
that has come since only in HELD_COORDINATIONS, which a member with one replica never writes.

CONTROL=1 repeats with the same expiry.
"""
import os
import threading
import time

from harness import Broken, Cluster, leg, outcome, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)
    key, told = {"coordinator": "central-bank", "trade_id": "t"}, []
    soon = int(c.call("a", "offset")["now"]) + 4 * 10**6

    def coordinate(**more):
        return outcome(c.call("central-bank", "coordinate", sides=["a", "b"], **key, **more))

    first = threading.Thread(target=lambda: told.append(coordinate(expires_at=soon, wait=True)))
    first.start()
    time.sleep(1)
    repeat = coordinate(expires_at=soon if CONTROL else soon + 56 * 10**6)
    first.join()
    for party in "ab":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **key)
    if until(lambda: c.balance("b") == 100, 4) and told[0].startswith("REFUSED"):
        raise Broken(f"the repeat got {repeat}, the first call then got {told[0]}, and the trade committed")
    return "the repeat got {}, the first call {}, and b has {}".format(repeat, told[0], int(c.balance("b")))


run(scenario)
