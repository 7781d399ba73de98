#!/usr/bin/env python3
"""Known, and until now only read. A14, A18, A20 (docs/integrate/events.md): each account is paid, and "The issuer's open instructions show who is unpaid".

A coupon is announced whose cash for one account is 2^63 or more. It is taken, and pays the small holders. The large one is never paid and is shown nothing due.
The issuer's event stays unpaid for ever, with no open instruction to say to whom.

Cause: `Event::legs` (ledger/src/event.rs) gives `None`, so `file_payment` (participant/src/core/events/payments.rs) files nothing, while `file_page` counts the line.

With CONTROL=1 the cash fits. This case is fixed."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("large", "small")
    c.up()
    give(c, "registrar", 10**15), give(c, "large", 10**3 if CONTROL else 10**10, "XS1"), give(c, "small", 1, "XS1")
    if "error" in coupon(c, "C1", c.now("registrar"), rate=(10**9, 1)):
        return "the coupon was refused"
    assert until(lambda: holds(c, "small") == 10**9, 20)
    time.sleep(3)
    seen, waiting = event(c, "registrar", "C1"), open_instructions(c, "registrar")
    if int(seen["unpaid"]) > len(waiting):
        raise Broken("the issuer has {} unpaid and the open instructions {}, and the holder is shown {} due".format(seen["unpaid"], waiting, event(c, "large", "C1")["due"]))
    return "every payment is paid or open"


run(scenario)
