#!/usr/bin/env python3
"""A13, A14, A18, O56. As 10300, but the seed is lost and given up under format 7, which strands a coupon, an offer and a cancellation.

The ledger is then upgraded as docs/operate/upgrade.md says, and nobody repeats anything."""
import signal

from depot import *
from harness import Broken, run
from releases import release


def scenario():
    with release(7):
        c = ledger("bank-a", "bank-b")
        c.up()
        give(c, "registrar", 1000), give(c, "bank-a/client-7", 100, "XS1"), give(c, "bank-b", 50, "XS1"), give(c, "bank-a", 70)
        instruct(c, "bank-b", "bank-a", "gift", leg("bank-b", "bank-a", 1, "XS1"))
        instruct(c, "bank-a", "bank-a", "gift", leg("bank-b", "bank-a", 1, "XS1"))
        time.sleep(2)
        c.kill("bank-a")
        rotate(c, "bank-a", loses_seed=True)
        ok(coupon(c, "C1", c.now("registrar")))
        terms = {"reference": "sale", "instrument": "XS1", "quantity": 7, "currency": "EUR", "cash_amount": 70, "settle_by": FAR}
        ok(c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms))
        ok(c.call("bank-b", "cancel-instruction", party="bank-b", coordinator="bank-a", trade_id="gift"))
        assert until(lambda: holds(c, "bank-b") == 50, 20)
        time.sleep(4)
        rotate(c, "bank-a")
        c.up("bank-a")
        ok(c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms))

        def mended():
            gift = instruction(c, "bank-a", "bank-a", "gift")["waiting_for"]
            sale = c.call("bank-a", "offer", party="bank-a", reference="sale")["state"]
            return {"coupon": holds(c, "bank-a/client-7") == 100, "offer": sale == "STATE_SETTLED", "cancellation": any("CANCELLED" in it["kind"] for it in gift)}

        time.sleep(3)
        assert not any(mended().values()), mended()
        c.kill(*list(c.processes), number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")
    if not until(lambda: all(mended().values()), 40):
        raise Broken(f"40 s after the upgrade, only these are mended: {mended()}")
    return "the coupon was paid, the offer settled and the cancellation was told"


run(scenario)
