#!/usr/bin/env python3
"""Known, and until now only read. A23 (docs/integrate/events.md): a redemption takes each holding in the trade that pays its price.

A bond matures before its issuer has the cash. While the payment waits, one of a holder's 100 units is redeemed by an ordinary trade, which the issuer alone can do under a mandate.
The cash comes. The other 99 are never paid: the payment waits for 100 units for ever, nobody can cancel it, and there can be no second redemption.

Cause: `register_page` (participant/src/snapshot/submissions/events.rs) fixes the quantity once, and `matured` (events.rs) still lets a redeeming leg change the holding.

With CONTROL=1 no unit is redeemed apart."""
from depot import *
from harness import Broken, outcome, run


def scenario():
    c = ledger("bank-a")
    c.up()
    give(c, "bank-a", 100, "XS1")
    mature(c, 3)
    ok(redemption(c, "final"))
    assert until(lambda: open_instructions(c, "bank-a"), 20)
    mandate = {"grantee": "registrar", "instruments": ["XS1"], "rights": ["RIGHT_REDEEM"], "limit": 1, "expires_at": FAR}
    ok(c.call("bank-a", "set-mandates", grantor="bank-a", grant=[mandate]))
    answer = "" if CONTROL else outcome(c.submit("registrar", "one", leg("bank-a", "registrar", 1, "XS1", kind="KIND_REDEEM")))
    assert answer in ("", "COMMITTED", "ABORTED MATURED"), answer
    is_returned = answer == "COMMITTED"
    give(c, "registrar", 10000)
    if not until(lambda: (holds(c, "bank-a", "XS1"), holds(c, "bank-a")) == (0, 10000 - 100 * is_returned), 20):
        raise Broken(f"20 s after the issuer got the cash, the holder has {holds(c, 'bank-a', 'XS1')} units and {holds(c, 'bank-a')} EUR, and its payment is {open_instructions(c, 'bank-a')}")
    return "the holding was redeemed"


run(scenario)
