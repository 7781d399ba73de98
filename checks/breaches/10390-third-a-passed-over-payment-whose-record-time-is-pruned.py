#!/usr/bin/env python3
"""A14, A20 (docs/integrate/events.md): each account is paid.

As the second, but the issuer's node prunes the coupon's record time before the upgrade. With CONTROL=1 the history is a week. It needs FORMAT_7_HARBOURLINE.

Cause: the positions of the record time are then in no row, so nothing says who is owed."""
import signal

from depot import (
    CONTROL,
    coupon,
    event,
    give,
    holds,
    ledger,
    ok,
    open_instructions,
    outlive_history,
)
from harness import Broken, run, until
from releases import release


def scenario() -> str:
    with release(7):
        c = ledger("large", "small", settings="" if CONTROL else "history_seconds = 12")
        c.up()
        give(c, "registrar", 10**15), give(c, "large", 10**10, "XS1"), give(c, "small", 1, "XS1")
        ok(coupon(c, "C1", c.now("registrar"), rate=(10**9, 1)))
        assert until(lambda: holds(c, "small") == 10**9, 20)
        outlive_history(c, "registrar")
        c.kill(*list(c.processes), number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")
    if not until(lambda: int(event(c, "registrar", "C1")["unpaid"]) <= len(open_instructions(c, "registrar")), 20):
        raise Broken("20 s after the upgrade, a holder is unpaid and no instruction is open for it")
    return "every payment is paid or open"


run(scenario)
