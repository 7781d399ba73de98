#!/usr/bin/env python3
"""I42: an amendment never takes effect "over a change its caller had not seen".

As 10005, but the instruction's deadline is later than its coordination's, and the slow amendment gives only `if_revision`. It extends the trade
beyond the deadline of an instruction that its caller never saw. With CONTROL=1 it gives `as_of` too.

Cause: a second role takes a revision only if it changes the deadline in force."""
import time

from desk import CONTROL, must, soon
from harness import FAR, Broken, Cluster, leg, run, until


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    name, legs = {"coordinator": "bank-a", "trade_id": "t"}, [leg("bank-a", "bank-b", 100)]
    must(c, "bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=soon(5), **name)
    seen = c.call("bank-a", "instruction", party="bank-a", **name)
    must(c, "bank-a", "instruct", party="bank-a", legs=legs, settle_by=soon(6), **name)
    ties = {"if_revision": seen["revision"]} | ({"as_of": seen["offset"]} if CONTROL else {})
    c.call("bank-a", "amend-instruction", party="bank-a", settle_by=soon(3600), **ties, **name)
    time.sleep(8)
    c.call("bank-b", "instruct", party="bank-b", legs=legs, settle_by=FAR, **name)
    if until(lambda: c.balance("bank-b") == 100, 3):
        raise Broken("an amendment that was decided before the instruction succeeded, and the payment settled after that one's deadline")
    return "the instruction's deadline stood"


run(scenario)
