#!/usr/bin/env python3
"""Instructions expire at a time that is nobody's deadline, if one side has extended and then cancelled.

Promise (I3, I31): instructions.md: "The earliest of the sides' and the coordinator's times counts", and an instruction whose
counterparty has cancelled is unmatched. Final states are true.

Trigger: no fault. a instructs with 6 s, holds and extends to a day, and cancels. The coordinator b has a day. After the 6 s its
instruction is EXPIRED, although every deadline is tomorrow.

Cause: the withdrawal replaces the revised allegement with one that has no `timing` (`file_withdrawal` in
participant/src/core/instruction/allegements.rs), so `expire_contribution` (contributions.rs) takes the end of the release from
before the extension for the side's expiry.

CONTROL=1 has a give the day from the start.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    key, legs = {"coordinator": "b", "trade_id": "t"}, [leg("b", "a", 100)]
    soon = int(c.call("a", "offset")["now"]) + 6 * 10**6
    assert "error" not in c.call("b", "instruct", party="b", legs=legs, settle_by=FAR, **key)
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    assert "error" not in c.call("a", "instruct", party="a", legs=legs, settle_by=FAR if CONTROL else soon, **key)
    time.sleep(1)
    assert "error" not in c.call("a", "amend-instruction", party="a", hold="HOLD_ON", settle_by=FAR, **key)
    time.sleep(1)
    assert c.call("a", "cancel-instruction", party="a", **key)["state"] == "STATE_CANCELLED"
    time.sleep(7)
    state = c.call("b", "instruction", party="b", **key)["state"]
    if state == "STATE_EXPIRED":
        raise Broken("b's instruction has expired a day before any deadline")
    return "b's instruction is " + state


run(scenario)
