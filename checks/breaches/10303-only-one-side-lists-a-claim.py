#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): of `events claims`, "Both sides get the same line".

A sale has a third leg, a fee from the seller to its agent. The agent has not instructed by the record time. The buyer is told that the seller owes it the
coupon, and the seller is told that it owes nothing. Neither list ever changes.

Cause: `unsettled` and `unmatched` (harbourline/src/commands/trading/events/claims.rs) go by the state and the due date of the caller's own instruction,
which rest on what its own node had heard by then. The buyer hears only of the seller, and the seller of both.

With CONTROL=1 the agent has instructed too. This case is fixed."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("buyer", "seller", "agent")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 100, "XS1")
    sale, fee = (leg("seller", "buyer", 40, "XS1"), leg("buyer", "seller", 3980)), leg("seller", "agent", 5)
    terms = {"settle_from": c.now("buyer")}
    instruct(c, "buyer", "seller", "sale", *sale, **terms)
    instruct(c, "seller", "seller", "sale", *sale, fee, **terms)
    coordinate(c, "seller", "sale", "buyer", "seller", "agent")
    if CONTROL:
        instruct(c, "agent", "seller", "sale", fee, **terms)
    ok(coupon(c, "C1", c.now("registrar") + 3 * SECOND, rate=(25, 10)))
    assert until(lambda: holds(c, "seller") == 250, 20)
    instruct(c, "agent", "seller", "sale", fee, **terms)
    give(c, "buyer", 3980)
    assert until(lambda: holds(c, "buyer", "XS1") == 40, 20)
    listed = {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    if listed["buyer"] != listed["seller"]:
        raise Broken(f"the sale has settled since, and its two sides have other claims: {listed}")
    return "both sides list {}".format(listed["buyer"])


run(scenario)
