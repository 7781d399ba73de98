#!/usr/bin/env python3
"""I42: an amendment takes effect "never over a change its caller had not seen". ledger.proto, `as_of`: "The call fails with `ID_CONFLICT` if the offer was
made or changed after that".

A user of bank-a holds a purchase and makes it low, in one amendment with `as_of`. The request is slow on its way, and the user gives it up. A colleague
then makes the purchase high. The first request arrives, succeeds, and makes it low again. Once the hold is lifted, the cash goes to a normal purchase.

Cause: `parse_tie` (crates/participant-node/src/service/changes.rs) drops the `as_of` of any hold without a deadline, and `Amendment::is_plain_hold`
(crates/ledger/src/controls.rs) counts one that also has a priority as plain. So the priority passes `judge` with the hold, as if it only took consent back.

CONTROL=1 leaves the hold out of the late request."""
from desk import *
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    name = {"party": "bank-a", "reference": "urgent"}
    show = lambda: c.call("bank-a", "offer", **name)
    for reference, quantity in ("other", 1), ("urgent", 2):
        terms = {"reference": reference, "instrument": "XS1", "quantity": quantity, "currency": "EUR", "cash_amount": 100, "settle_by": FAR}
        must(c, "bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
        must(c, "bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms)
    late = dict(name, priority="PRIORITY_LOW", as_of=show()["offset"], change_id="first", **{} if CONTROL else {"hold": "HOLD_ON"})
    must(c, "bank-a", "amend-offer", priority="PRIORITY_HIGH", as_of=show()["offset"], change_id="second", **name)
    c.call("bank-a", "amend-offer", **late)
    must(c, "bank-a", "amend-offer", hold="HOLD_OFF", as_of=show()["offset"], change_id="third", **name)
    time.sleep(2)
    c.fund("bank-a", 100)
    assert until(lambda: c.balance("bank-b") == 100, 10)
    if show()["state"] != "STATE_SETTLED":
        raise Broken(f"an amendment whose as_of precedes the change to high made the purchase {show()['priority']}, and a normal one took its cash")
    return "the later priority stood"


run(scenario)
