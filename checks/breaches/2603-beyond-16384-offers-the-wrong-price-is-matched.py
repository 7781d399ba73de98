#!/usr/bin/env python3
"""Once a member has 16,384 unmatched offers at a node, an offer is matched at the wrong price, and its twin never settles.

Promise (docs/integrate/offers.md): "The receiver's node takes the closest amount, and then the oldest offer, so identical trades
pair one to one." And under Limits: "A node shows 16,384 alleged offers from one member [...]. Any others still match."

What happens: bank-b has two trades of 100 bonds with bank-a, for 9,950 and for 9,952, which are the first and the last of a file
of 16,400 offers to deliver. bank-a then offers to receive for 9,952 with a tolerance of 2, and for 9,950 with none. No fault is
involved. The first settles against the offer for 9,950, although one for exactly its amount has stood for seconds. The other two
offers never match.

Cause: `keep_alleged_offer` in participant/src/core/offer/advices.rs has dropped the closer offer. `pair_with_closest` there pairs
at once with the best of those that were kept, although `dropped_until` says that the book is not whole. It asks the deliverer's
node only if nothing that was kept is within the tolerance.

CONTROL=1 has a file of 12,000 offers.
"""
from bulk import many
from harness import *

OTHERS = 12000 if os.environ.get("CONTROL") else 16400


def offer(party, reference, quantity, cash, **more):
    direction, other = ("DIRECTION_DELIVER", "bank-a") if party == "bank-b" else ("DIRECTION_RECEIVE", "bank-b")
    terms = {"instrument": "XS1", "quantity": quantity, "currency": "EUR", "cash_amount": cash, "settle_by": FAR}
    return dict(terms, party=party, reference=reference, direction=direction, counterparty=other, **more)


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 10**6)
    c.fund("bank-b", 10**6, "XS1", "registrar")
    many(c, "bank-b", "make-offer", [offer("bank-b", "cheap", 100, 9950)])
    later = FAR - 3600 * 10**6
    many(c, "bank-b", "make-offer", [offer("bank-b", f"other-{n}", 1000 + n, 7, settle_from=later) for n in range(OTHERS)])
    many(c, "bank-b", "make-offer", [offer("bank-b", "dear", 100, 9952)])
    time.sleep(3)
    many(c, "bank-a", "make-offer", [offer("bank-a", "dear", 100, 9952, tolerance=2)])
    many(c, "bank-a", "make-offer", [offer("bank-a", "cheap", 100, 9950)])

    shown = lambda reference: c.call("bank-a", "offer", party="bank-a", reference=reference)
    if not until(lambda: [shown(it)["settled_cash"] for it in ("dear", "cheap")] == ["9952", "9950"], 30):
        raise Broken(
            "the offer for 9952 has paid {}, though one for just 9952 stood, and the offer for 9950 is {}".format(shown("dear")["settled_cash"], shown("cheap")["state"])
        )
    return "each offer has settled at its own price"


run(scenario)
