#!/usr/bin/env python3
"""docs/operate/upgrade.md: the upgrade has one short stop, and until `govern upgrade` the old binaries can be put back.

A member has 100,000 open offers under format 6. The first upgrade is called off, and the release trades on. At the
second, a trade that needs that member must commit within 30 s of the stop, and within 3 s of `govern upgrade`.

Needs $FORMAT_6_HARBOURLINE. OFFERS sets another size of the book.
This case is fixed."""

import os
import signal
import time

from bulk import many
from harness import FAR, Broken, Cluster, leg, run, until
from releases import release

OFFERS = int(os.environ.get("OFFERS", "100000"))


def sale(number: int) -> dict[str, object]:
    terms = {"instrument": "XS1", "quantity": number + 1, "currency": "EUR", "cash_amount": 9000, "settle_by": FAR}
    return {"party": "bank-b", "reference": f"sale-{number}", "direction": "DIRECTION_DELIVER", "counterparty": "bank-a", **terms}


def restart(c: Cluster) -> None:
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()


def pay(c: Cluster, trade_id: str) -> int:
    return c.settle("bank-a", trade_id, leg("bank-a", "bank-b", 1))


def scenario() -> str:
    with release(6):
        c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
        c.up()
        c.fund("bank-a", 100_000)
        c.fund("bank-b", 1, "XS1", "registrar")
        c.grant("bank-b", "bank-a", "EUR")
        many(c, "bank-b", "make-offer", [sale(number) for number in range(OFFERS)])

    restart(c)
    c.cli("govern", "set-timeout", "9s")
    if "UPGRADE_PENDING" not in (said := c.cli("mandate", "revoke", "bank-a", "--as", "bank-b", check=False)):
        raise Broken(f"before the upgrade, a change is answered: {said}")
    with release(6):
        restart(c)
        pay(c, "called-off")

    stopped_at = time.monotonic()
    restart(c)
    ordered_at = time.monotonic()
    c.cli("govern", "upgrade")
    paid_at = pay(c, "upgraded")
    stop, stall = time.monotonic() - stopped_at, time.monotonic() - ordered_at
    what = f"with {OFFERS} open offers, a trade commits {stop:.1f} s after the stop, and {stall:.1f} s after the order"
    if stop > 30 or stall > 3:
        raise Broken(what)
    c.call("bank-a", "make-offer", **sale(0) | {"party": "bank-a", "direction": "DIRECTION_RECEIVE", "counterparty": "bank-b"})
    if not until(lambda: c.balance("bank-b", at_least=paid_at) == 9002, 30):
        raise Broken("the oldest offer does not settle after the upgrade")
    return what


run(scenario)
