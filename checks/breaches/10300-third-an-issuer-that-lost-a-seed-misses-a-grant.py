#!/usr/bin/env python3
"""A mandate that was confirmed counts.

The registrar loses an announced seed, and gives it up as docs/operate/governance.md says. Meanwhile a holder of its bond grants another bank a mandate.
Trades under that abort until the holder repeats it. With CONTROL=1 there are the same two rotations, and no seed is lost.

Cause: nodes tell a member again of instructions, offers, events and freezes, and not of mandates."""
import itertools
import time

from depot import CONTROL, give, ledger, rotate
from harness import Broken, leg, outcome, run, until


def scenario() -> str:
    c = ledger("bank-a", "bank-b")
    c.up()
    give(c, "bank-a", 100, "XS1")
    time.sleep(2)
    c.kill("registrar")
    rotate(c, "registrar", loses_seed=not CONTROL)
    c.grant("bank-a", "bank-b", "XS1")
    time.sleep(4)
    rotate(c, "registrar")
    c.up("registrar")
    ids, ends = itertools.count(), []

    def is_delivered() -> bool:
        time.sleep(1)
        ends.append(outcome(c.submit("bank-b", f"t{next(ids)}", leg("bank-a", "bank-b", 1, "XS1"))))
        return ends[-1] == "COMMITTED"

    if until(is_delivered, 25):
        return "the mandate counts"
    assert "NO_MANDATE" in ends[-1], ends
    raise Broken("25 s after the registrar is back, a delivery under the confirmed mandate is " + ends[-1])


run(scenario)
