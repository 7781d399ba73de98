#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): both sides of a sale get the same claim.

As 10303, but the agent has instructed, for a date after the record time. Only the seller hears of that date. With CONTROL=1 the agent gives none.

Cause: `unsettled` (harbourline/src/commands/trading/events/claims.rs) goes by the due date of the caller's own instruction. This case is fixed."""
from depot import (
    CONTROL,
    SECOND,
    claims,
    coordinate,
    coupon,
    give,
    holds,
    instruct,
    ledger,
    ok,
)
from harness import Broken, leg, run, until


def scenario() -> str:
    c = ledger("buyer", "seller", "agent")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 100, "XS1")
    sale, fee = (leg("seller", "buyer", 40, "XS1"), leg("buyer", "seller", 3980)), leg("seller", "agent", 5)
    instruct(c, "buyer", "seller", "sale", *sale)
    instruct(c, "seller", "seller", "sale", *sale, fee)
    instruct(c, "agent", "seller", "sale", fee, **({} if CONTROL else {"settle_from": c.now("agent") + 3600 * SECOND}))
    coordinate(c, "seller", "sale", "buyer", "seller", "agent")
    ok(coupon(c, "C1", c.now("registrar") + 3 * SECOND, rate=(25, 10)))
    assert until(lambda: holds(c, "seller") == 250, 20)
    listed = {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    if listed["buyer"] != listed["seller"]:
        raise Broken(f"the two sides of a sale have other claims: {listed}")
    return "both sides list {}".format(listed["buyer"])


run(scenario)
