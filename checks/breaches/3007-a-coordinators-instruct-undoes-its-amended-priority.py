#!/usr/bin/env python3
"""A coordinator's confirmed priority is dropped in silence by its own later `Instruct`, which names no priority.

Promise (N37, N49, I43): dates.md: "A coordinator can amend its coordination too", and "The instruction gets this priority".

Trigger: no fault. a coordinates, and amends the priority to high. It then instructs with no priority, and with any other control,
here `netting`. The priority is unspecified again under the same revision, and a low payment takes the cash.

Cause: `file_controls` (participant/src/core/instruction/controls.rs) keeps only the hold and the revision, unless all that is given
is the default.

CONTROL=1 instructs without `netting`.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 60)

    def send(party, path, id, /, **more):
        answer = c.call(party, path, coordinator="a", trade_id=id, **more)
        assert "error" not in answer, answer
        return answer

    for id, amount, controls in ("high", 100, {"netting": not CONTROL}), ("low", 50, {"priority": "PRIORITY_LOW"}):
        send("a", "coordinate", id, sides=["a", "b"], settle_by=FAR)
        if id == "high":
            assert send("a", "amend-instruction", id, party="a", priority="PRIORITY_HIGH")["priority"] == "PRIORITY_HIGH"
        send("a", "instruct", id, party="a", legs=[leg("a", "b", amount)], settle_by=FAR, **controls)
        send("b", "instruct", id, party="b", legs=[leg("a", "b", amount)], settle_by=FAR)
        time.sleep(3)
    shown = send("a", "instruction", "high", party="a")
    if shown["priority"] != "PRIORITY_HIGH":
        raise Broken("revision {} now has {}, and {} of 60 are left".format(int(shown["revision"]), shown["priority"], int(c.balance("a"))))
    return "it is still high, and has kept {}".format(int(c.balance("a")))


run(scenario)
