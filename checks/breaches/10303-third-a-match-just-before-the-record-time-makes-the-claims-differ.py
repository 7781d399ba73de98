#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): both sides of a sale get the same claim.

The seller instructs a quarter of a second before the record time, long after the buyer. Only the seller lists the claim. With CONTROL=1 it is 3 s before.

Cause: an instruction is alleged after half a second, and each node goes by what it had heard by the record time."""
import time

from depot import CONTROL, SECOND, claims, coupon, give, holds, instruct, ledger, ok
from harness import Broken, leg, run, until


def scenario() -> str:
    c = ledger("buyer", "seller")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 100, "XS1")
    sale = leg("seller", "buyer", 40, "XS1"), leg("buyer", "seller", 3980)
    instruct(c, "buyer", "buyer", "sale", *sale)
    record_at = c.now("registrar") + 6 * SECOND
    ok(coupon(c, "C1", record_at, rate=(25, 10)))
    time.sleep(max(0, record_at / SECOND - time.time() - (3 if CONTROL else 0.25)))
    instruct(c, "seller", "buyer", "sale", *sale)
    assert until(lambda: holds(c, "seller") == 250, 20)
    listed = {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    assert listed["seller"], "the machine is too slow"
    if listed["buyer"] != listed["seller"]:
        raise Broken(f"the two sides of a sale have other claims: {listed}")
    return "both sides list {}".format(listed["buyer"])


run(scenario)
