#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): `events claims` lists each matched trade that was due and unsettled at `record_at`, and both sides get the same line.

A matched sale has been failing for longer than the nodes' history (a week by default, 12 s here). It is still failing at a coupon's record time, and both
sides list the claim. Then the seller cancels. Neither can list it any more. The record time is well within the history.

Cause: `unsettled` (harbourline/src/commands/trading/events/claims.rs) needs the last change up to `record_at`, which is pruned. No node stores when an instruction matched.

With CONTROL=1 the history is a week."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("buyer", "seller", settings="" if CONTROL else "history_seconds = 12")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 100, "XS1")
    legs, terms = (leg("seller", "buyer", 40, "XS1"), leg("buyer", "seller", 3980)), {"settle_from": c.now("buyer")}
    for side in "buyer", "seller":
        instruct(c, side, "buyer", "sale", *legs, **terms)
    coordinate(c, "buyer", "sale", "buyer", "seller")
    outlive_history(c, "buyer", "seller")
    ok(coupon(c, "C1", c.now("registrar") + SECOND, rate=(25, 10)))
    assert until(lambda: holds(c, "seller") == 250, 20)
    both = lambda: {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    before = both()
    assert before["buyer"] == before["seller"] == [("seller", "buyer", 40, 100)], before
    ok(c.call("seller", "cancel-instruction", party="seller", coordinator="buyer", trade_id="sale"))
    assert until(lambda: instruction(c, "buyer", "buyer", "sale")["state"] != "STATE_PENDING", 5)
    for side in before:
        if "HISTORY_PRUNED" in c.cli("events", "claims", "C1", "--as", side, "--json", check=False):
            raise Broken(f"the claims were {before}. After a cancellation that followed the record time {side} gets HISTORY_PRUNED")
    if (after := both()) != before:
        raise Broken(f"the claims were {before}. After a cancellation that followed the record time they are {after}")
    return "the claims stayed as they were at the record time"


run(scenario)
