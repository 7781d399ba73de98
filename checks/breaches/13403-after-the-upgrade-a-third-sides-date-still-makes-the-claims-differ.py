#!/usr/bin/env python3
"""A21 (docs/integrate/events.md): "only a leg's two ends decide whether it is matched and due. Both sides get the same line".

Trigger: as the second script 10303, but the sale is instructed under format 7. Its third side has a later date, which only the seller hears of. The ledger is
upgraded, and only then is a coupon announced and its record time reached. The buyer lists a claim, and the seller lists none. Needs $FORMAT_7_HARBOURLINE.

Cause: `note_dates` (crates/participant/src/state/side_history.rs) writes the sides' dates only when the core looks at the instruction under format 8, and
nothing looks at one that merely waits. `describe` then shows no `side_dates`, although the node has them, and `is_due_sale` goes by the whole trade's date.

With CONTROL=1 the sale is instructed after the upgrade."""

import signal
import time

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
from releases import release


def scenario() -> str:
    def sell() -> None:
        sale, fee = (leg("seller", "buyer", 40, "XS1"), leg("buyer", "seller", 3980)), leg("seller", "agent", 5)
        instruct(c, "buyer", "seller", "sale", *sale)
        instruct(c, "seller", "seller", "sale", *sale, fee)
        instruct(c, "agent", "seller", "sale", fee, settle_from=c.now("agent") + 3600 * SECOND)
        coordinate(c, "seller", "sale", "buyer", "seller", "agent")
        time.sleep(3)

    with release(7):
        c = ledger("buyer", "seller", "agent")
        c.up()
        give(c, "registrar", 1000), give(c, "seller", 100, "XS1")
        if not CONTROL:
            sell()
        c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()
    said = c.cli("govern", "upgrade", check=False)
    assert "is in force" in said, said
    if CONTROL:
        sell()
    ok(coupon(c, "C1", c.now("registrar") + 12 * SECOND, rate=(25, 10)))
    assert until(lambda: holds(c, "seller") == 250, 30)
    listed = {side: claims(c, side, "C1") for side in ("buyer", "seller")}
    if listed["buyer"] != listed["seller"]:
        raise Broken(f"the two sides of a sale have other claims: {listed}")
    return "both sides list {}".format(listed["buyer"])


run(scenario)
