#!/usr/bin/env python3
"""docs/concepts/guarantees.md: "While a member is down, the trades that need it wait or are refused, and the others go on." offers.md: a deliverer that is short
delivers what it has after 2 s, and an offer to receive is alleged after 0.5 s. (N11, N64, N66)

bank-b's node is down, which is the only fault, and bank-a makes 30,000 offers to receive from it. Afterwards the ledger is nearly idle. bank-a then buys 100
bonds of bank-c, which has 60. Both allow parts, and give 20 s. No part is made, and the offers expire. Another offer of bank-a's is not alleged to bank-c meanwhile.

The cause: the fix of 2609 lets only the scheduler's messages trickle to a silent member. `AdviceOutbox` (core/offer/outbox.rs) has one queue for all
counterparties, oldest first, and knows nothing of silence. The advice that tells bank-c of bank-a's `min_partial` waits behind all those for bank-b.
With CONTROL=1 bank-b's node stays up."""
from bulk import many
from harness import *

OFFERS = 30000


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-c", 60, "XS1", "registrar")
    if not os.environ.get("CONTROL"):
        c.kill("bank-b")
    purchase = {"party": "bank-a", "direction": "DIRECTION_RECEIVE", "instrument": "XS1"}
    many(c, "bank-a", "make-offer", [dict(purchase, counterparty="bank-b", quantity=5, settle_by=FAR, reference=f"r{n}") for n in range(OFFERS)])
    time.sleep(2)

    terms = {"reference": "other", "quantity": 100, "min_partial": 10, "settle_by": int(c.call("bank-a", "offset")["now"]) + 20 * 10**6}
    assert "error" not in c.call("bank-c", "make-offer", party="bank-c", counterparty="bank-a", direction="DIRECTION_DELIVER", instrument="XS1", **terms)
    assert "error" not in c.call("bank-a", "make-offer", counterparty="bank-c", **purchase, **terms)
    assert "error" not in c.call("bank-a", "make-offer", counterparty="bank-c", quantity=7, settle_by=FAR, reference="lone", **purchase)

    def sale():
        return c.call("bank-c", "offer", party="bank-c", reference="other")

    assert until(lambda: int(sale()["settled_quantity"]) or sale()["state"] == "STATE_EXPIRED", 40), sale()
    if not int(sale()["settled_quantity"]):
        alleged = [it for it in c.call("bank-c", "offers", party="bank-c")["offers"] if it["state"] == "STATE_ALLEGED"]
        raise Broken(f"bank-c had 60 of the 100 bonds for 20 s, and its offer expired with no part. It was shown {len(alleged)} of 1 alleged offers")
    return "the part settled"


run(scenario)
