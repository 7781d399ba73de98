#!/usr/bin/env python3
"""docs/integrate/offers.md: "Once a hold or a cancellation has been answered, nothing more settles". This is what the fix of 2607 leaves.

Twins of format 5 drift as in 2607. Every node then gets this build, and `govern upgrade` is still to come. bank-a makes an offer and cancels it,
which is answered CANCELLED. When bank-b offers the other side, the trade settles all the same.

Cause: until format 6 a change names its offer by number, and the repair that makes the twins' numbers agree runs at the upgrade.
Needs $FORMAT_5_HARBOURLINE. CONTROL=1 runs `govern upgrade` first."""
import os
import time

from drift import drifted_twins, offer, states
from harness import Broken, run, until


def scenario():
    c = drifted_twins()
    if os.environ.get("CONTROL"):
        c.cli("govern", "upgrade")
        time.sleep(5)
    assert "error" not in c.call("bank-a", "make-offer", **offer("bank-a", "mistake", 100))
    answer = c.call("bank-a", "cancel-offer", party="bank-a", reference="mistake")
    assert answer["state"] == "STATE_CANCELLED", answer
    time.sleep(1)
    assert "error" not in c.call("bank-b", "make-offer", **offer("bank-b", "sale", 100))
    if until(lambda: c.balance("bank-b") > 0, 15) or set(states(c, "mistake")) != {"STATE_CANCELLED"}:
        raise Broken(f"after CANCELLED was answered, bank-b has been paid {c.balance('bank-b')}, and the twins show {states(c, 'mistake')}")
    return "the offer stayed cancelled at both twins, and nothing moved"


run(scenario)
