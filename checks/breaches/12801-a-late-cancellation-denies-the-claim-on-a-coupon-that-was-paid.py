#!/usr/bin/env python3
"""docs/integrate/events.md, Claims: "A seller that had not delivered by `record_at` is paid for what it had sold. This lists each matched trade that was
due and unsettled then, with the cash that its seller owes."

Trigger: a seller is paid a coupon on bonds that it has sold and failed to deliver, and both sides list the buyer's claim. Another holder's node
is down, so its payment waits. After a routine rotation of its keys, the issuer cancels what is left of the event. The seller keeps the cash,
but both sides are now told that "nothing can be claimed".

Cause: `events claims` (harbourline/src/commands/trading/events/claims.rs) refuses every cancelled event. Before format 8, none of those had paid anything.

With CONTROL=1 the issuer does not cancel."""
import time

from depot import CONTROL, claims, coupon, give, holds, ledger, ok
from harness import FAR, Broken, run, until


def scenario():
    c = ledger("seller", "buyer", "other")
    c.up()
    give(c, "registrar", 1000), give(c, "seller", 40, "XS1"), give(c, "other", 5, "XS1")
    terms = {"reference": "r", "instrument": "XS1", "quantity": 40, "currency": "EUR", "cash_amount": 4000, "settle_by": FAR}
    ok(c.call("seller", "make-offer", party="seller", counterparty="buyer", direction="DIRECTION_DELIVER", **terms))
    ok(c.call("buyer", "make-offer", party="buyer", counterparty="seller", direction="DIRECTION_RECEIVE", **terms))
    time.sleep(3)
    record_at = c.now("registrar")
    c.kill("other")
    ok(coupon(c, "C1", record_at, rate=(2, 1)))
    assert until(lambda: holds(c, "seller") == 80, 20)
    time.sleep(2)
    owed = claims(c, "buyer", "C1")
    assert len(owed) == 1 and owed == claims(c, "seller", "C1"), owed
    c.cli("govern", "rotate-keys", "registrar")
    if not CONTROL:
        ok(c.call("registrar", "cancel-event", party="registrar", event_id="C1"))
    time.sleep(3)
    said = c.cli("events", "claims", "C1", "--as", "buyer", check=False)
    if "error[" in said:
        raise Broken(f"the seller keeps {holds(c, 'seller')} EUR, of which the buyer could claim {owed[0][3]}. The buyer is now told: {said.splitlines()[0]}")
    return "the claim is still listed"


run(scenario)
