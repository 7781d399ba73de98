#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): both sides of a sale get the same claim. The known issue 10303 admits only a match within 0.5 s of the record time.

The buyer has instructed long before. The seller, which is short, instructs 12 s before the record time while its node also sends a slow third member
more payments than that can take. Only the seller lists the claim, then and for good. With CONTROL=1 there is no load.

Cause: while work queues, an allegement waits up to 20 s for the burst to end (`Wait::of` in crates/participant/src/scheduler/deferred.rs), and a short
side sends no release. Each node goes by what it had heard by the record time, and the command does not say that its list may be short."""
from depot import (
    CONTROL,
    SECOND,
    claims,
    coupon,
    give,
    holds,
    instruct,
    instruction,
    ledger,
    ok,
    sleep_past,
)
from harness import Broken, leg, run, until
from strain import Overload

SALE = leg("seller", "buyer", 400, "XS1"), leg("buyer", "seller", 3980)


def scenario() -> str:
    c = ledger("buyer", "seller", "bank-c")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 100, "XS1"), give(c, "buyer", 3980)
    due = c.now("buyer")
    instruct(c, "buyer", "buyer", "sale", *SALE, settle_from=due)
    record_at = c.now("registrar") + 25 * SECOND
    ok(coupon(c, "C1", record_at, rate=(25, 10)))
    overload = None if CONTROL else Overload(c, "seller", "bank-c")
    sleep_past(record_at - 12 * SECOND)
    filed_at = int(instruct(c, "seller", "buyer", "sale", *SALE, settle_from=due)["offset"])
    assert filed_at < record_at - 4 * SECOND, "the seller's instruction was admitted too late"
    sleep_past(record_at, 1)
    overload and overload.end()
    assert until(lambda: holds(c, "registrar") == 750, 30), "the coupon was not paid"
    assert until(lambda: instruction(c, "buyer", "buyer", "sale")["state"] == "STATE_PENDING", 30)
    listed = {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    if listed["buyer"] != listed["seller"]:
        raise Broken(f"both sides had instructed {(record_at - filed_at) / SECOND:.1f} s before the record time, and they have other claims: {listed}")
    assert listed["seller"]
    return "both sides list {}".format(listed["buyer"])


run(scenario)
