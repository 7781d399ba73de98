#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): `events claims` lists each matched trade that was due and unsettled at `record_at`.

Two banks instruct a sale with a settle-by time and no settlement date, which "settles at any time" (docs/integrate/dates.md). It is matched and waits only
for the buyer's cash over a coupon's record time, and settles afterwards. The seller is paid the coupon on what it had sold, and both sides are told "Claims: 0".
The same sale by two undated offers is listed, and so is the same instruction with a date in the past.

Cause: `unsettled` (harbourline/src/commands/trading/events/claims.rs) asks `InstructionStatus::was_due` (ledger), for which an instruction without a date is never due unless it is an offer's.

With CONTROL=1 the instructions have a settlement date in the past."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("buyer", "seller")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 100, "XS1")
    legs = leg("seller", "buyer", 40, "XS1"), leg("buyer", "seller", 3980)
    date = {"settle_from": c.now("buyer")} if CONTROL else {}
    for side in "buyer", "seller":
        instruct(c, side, "buyer", "sale", *legs, **date)
    coordinate(c, "buyer", "sale", "buyer", "seller")
    assert until(lambda: all(instruction(c, side, "buyer", "sale")["state"] == "STATE_PENDING" for side in ("buyer", "seller")), 10)
    ok(coupon(c, "C1", c.now("registrar") + SECOND, rate=(25, 10)))
    assert until(lambda: holds(c, "seller") == 250, 20)
    give(c, "buyer", 3980)
    assert until(lambda: holds(c, "buyer", "XS1") == 40, 20)
    listed = {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    if any(it != [("seller", "buyer", 40, 100)] for it in listed.values()):
        raise Broken(f"the seller was paid 100 for 40 units whose sale was matched and waited only for cash, and the claims are {listed}")
    return "both sides list the claim"


run(scenario)
