#!/usr/bin/env python3
"""A23. As 10391, but the holding is stranded under format 7. Another payment that is open there would take a holding for no cash, as in 10392.

The ledger is then upgraded as docs/operate/upgrade.md says, and nobody repeats anything."""
import signal

from depot import *
from harness import Broken, run
from releases import release


def scenario():
    with release(7):
        c = ledger("bank-a", "bank-b")
        c.up()
        give(c, "bank-a", 100, "XS1"), give(c, "bank-b", 1, "XS1")
        ok(c.call("bank-b", "set-account", party="bank-b", account="bank-b", state="STATE_FROZEN"))
        mature(c, 5, "1/2")
        ok(redemption(c, "final"))
        assert until(lambda: open_instructions(c, "bank-a") and open_instructions(c, "bank-b"), 30)
        mandate = {"grantee": "registrar", "instruments": ["XS1"], "rights": ["RIGHT_REDEEM"], "limit": 2, "expires_at": FAR}
        ok(c.call("bank-a", "set-mandates", grantor="bank-a", grant=[mandate]))
        c.settle("registrar", "two", leg("bank-a", "registrar", 2, "XS1", kind="KIND_REDEEM"))
        give(c, "registrar", 1000)
        time.sleep(3)
        assert holds(c, "bank-a", "XS1") == 98
        c.kill(*list(c.processes), number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")
    seen = c.call("bank-b", "accounts", party="bank-b", min_offset=c.now("bank-b"))["offset"]
    assert until(lambda: "error" not in c.call("bank-b", "set-account", party="bank-b", account="bank-b", state="STATE_OPEN", as_of=seen), 20)
    found = lambda: [(holds(c, it, "XS1"), holds(c, it), open_instructions(c, it)) for it in ("bank-a", "bank-b")]
    if not until(lambda: found() == [(0, 49, []), (1, 0, [])], 30):
        raise Broken(f"30 s after the upgrade, the holders' units, cash and payments are {found()}")
    return "the rest was paid for, and nothing was taken for no cash"


run(scenario)
