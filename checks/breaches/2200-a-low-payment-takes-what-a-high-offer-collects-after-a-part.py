#!/usr/bin/env python3
"""dates.md, Priorities: "A high instruction collects the funds instead. No lower or later one takes what it needs while it is matched, due,
within its hours, and neither held nor suspended. That waits with KIND_FUNDS, even if the balance covers it, and even while the high one
waits for its counterparty." offers.md, Partial settlement: "The remainder stays pending under the same references".

A buyer holds exactly the 1,000 EUR for a matched purchase of high priority, and a second purchase of low priority waits with KIND_FUNDS.
The seller delivers a part of the first. At that moment the low purchase takes the cash that the remainder needs, although the high offer
is shown as pending throughout. When the seller has the rest, the buyer can no longer pay. There is no fault. It is a race, so the script
plays it with up to twelve buyers.

Cause: `count_settlement` (crates/participant/src/core/offer/parts.rs) files the remainder as a new instruction, which is unmatched until the
counterparty has alleged it again. `MatchState::rank` (matching/controls.rs) lets only a pending instruction block others, so the
remainder's need leaves HIGH_NEEDS meanwhile, and neither the waitlist nor the vote (`must_give_way`) keeps the funds.

CONTROL=1 leaves out the partial delivery: the seller gets the whole quantity at once."""
from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-c", 10**6, "XS1", "registrar")
    c.grant("bank-a", "central-bank", "EUR")
    c.grant("bank-b", "registrar", "XS1")
    issue = lambda id, to, amount, what, issuer: c.settle(issuer, id, leg(issuer, to, amount, what, kind="KIND_ISSUE"))
    show = lambda reference: c.call("bank-a", "offer", party="bank-a", reference=reference)
    waits = lambda reference: [it["kind"] for it in show(reference)["waiting_for"]]

    def buy(reference, seller, cash, priority, **more):
        terms = dict(reference=reference, instrument="XS1", quantity=100, currency="EUR", cash_amount=cash, settle_by=FAR, **more)
        for answer in (
            c.call(seller, "make-offer", party=seller, direction="DIRECTION_DELIVER", counterparty="bank-a", **terms),
            c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty=seller, priority=priority, **terms),
        ):
            assert "error" not in answer, answer
        assert until(lambda: show(reference)["state"] == "STATE_PENDING", 10), show(reference)

    for n in range(12):
        high, low = f"high-{n}", f"low-{n}"
        issue(f"cash-{n}", "bank-a", 1000, "EUR", "central-bank")
        buy(high, "bank-b", 1000, "PRIORITY_HIGH", min_partial=10)
        buy(low, "bank-c", 500, "PRIORITY_LOW")
        time.sleep(2.5)
        assert waits(low) == ["KIND_FUNDS"], show(low)
        if not CONTROL:
            issue(f"part-{n}", "bank-b", 10, "XS1", "registrar")
            assert until(lambda: show(high)["settled_quantity"] == "10", 10), show(high)  # noqa: B023
        time.sleep(1)
        issue(f"rest-{n}", "bank-b", 100 if CONTROL else 90, "XS1", "registrar")
        if not until(lambda: show(high)["state"] == "STATE_SETTLED", 6):  # noqa: B023
            assert show(low)["state"] == "STATE_SETTLED", (show(high), show(low))
            raise Broken("in round {} the low purchase has settled, and the high one is left at {} of 100, waiting for {} with {} EUR of the 900 that it needs".format(int(n + 1), show(high)["settled_quantity"], waits(high), int(c.balance("bank-a"))))
        issue(f"more-{n}", "bank-a", 500, "EUR", "central-bank")
        assert until(lambda: show(low)["state"] == "STATE_SETTLED", 10), show(low)  # noqa: B023
    return "the high purchase kept its cash in all twelve rounds"


run(scenario)
