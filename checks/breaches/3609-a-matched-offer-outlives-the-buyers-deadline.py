#!/usr/bin/env python3
"""docs/integrate/offers.md: "Of two matched offers, the earlier time counts." Only a cancellation that overtakes a match makes an offer unmatched again. (N63)

Two offers match while the registrar's node is paused, so their first attempt times out, after the buyer's deadline. The seller's offer has shown as matched. It
does not expire with the buyer's, but is unmatched again, and free to match a later offer.

The cause: nothing is alleged while an attempt is in flight, so the seller's bond stays `Bound`, which shows as matched. `advance_offer` in
core/offer/life_cycle.rs ends an offer with its instruction only if the bond is `Confirmed`. With CONTROL=1 the registrar is silent before the match."""
from harness import *


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100, "XS1", "registrar")
    terms, sale = {"instrument": "XS1", "quantity": 100}, {"party": "bank-a", "reference": "S1"}
    assert "error" not in c.call("bank-a", "make-offer", counterparty="bank-b", direction="DIRECTION_DELIVER", settle_by=FAR, **sale, **terms)
    time.sleep(2)
    c.send_signal(signal.SIGSTOP, "registrar")
    time.sleep(3 if os.environ.get("CONTROL") else 0)
    purchase = {"party": "bank-b", "reference": "P1", "settle_by": int((time.time() + 1.8) * 1e6)}
    assert "error" not in c.call("bank-b", "make-offer", counterparty="bank-a", direction="DIRECTION_RECEIVE", **purchase, **terms)
    assert until(lambda: c.call("bank-a", "offer", **sale)["state"] in ("STATE_IN_FLIGHT", "STATE_PENDING"), 2), "they did not match"
    time.sleep(6)
    state = c.call("bank-a", "offer", **sale)["state"]
    if state not in ("STATE_EXPIRED", "STATE_FAILED"):
        raise Broken(f"the offers had matched, and 4 s after the buyer's deadline the seller's is {state}")
    return "the seller's offer ended with the buyer's"


run(scenario)
