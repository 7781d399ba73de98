#!/usr/bin/env python3
"""I7: the earliest of the sides' deadlines counts, as they stand.

A member's announced seed is lost. Meanwhile its counterparty extends an instruction, whose first deadline passes before the seed is given up.
The member's instruction expires at that first deadline, although both have a day left.

Cause: the member's node reads through the lost time with the copy that it had (`expire_allegement`,
crates/participant/src/core/instruction/allegements.rs), and is told the extension only afterwards.

With CONTROL=1 there are the same two rotations, and no seed is lost."""
import time

from depot import CONTROL, instruction, ledger, rotate
from desk import must, soon
from harness import FAR, Broken, leg, run


def scenario():
    c = ledger("bank-a", "bank-b")
    c.up()
    end, name = soon(10), {"coordinator": "bank-b", "trade_id": "t"}
    for party, settle_by in ("bank-a", FAR), ("bank-b", end):
        must(c, party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 1)], settle_by=settle_by, **name)
    time.sleep(2)
    c.kill("bank-a")
    rotate(c, "bank-a", loses_seed=not CONTROL)
    must(c, "bank-b", "amend-instruction", party="bank-b", settle_by=FAR, if_revision=0, **name)
    time.sleep(end / 1e6 + 1 - time.time())
    rotate(c, "bank-a")
    c.up("bank-a")
    time.sleep(12)
    state = instruction(c, "bank-a", "bank-b", "t")["state"]
    if state != "STATE_PENDING":
        raise Broken(f"both sides have a day left, and the member's instruction is {state}")
    return "the instruction is still pending"


run(scenario)
