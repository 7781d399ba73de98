#!/usr/bin/env python3
"""I1, I21, and docs/operate/governance.md, A lost seed: "others should repeat the mandates and instructions that they sent the member meanwhile".

While a member's announced seed is lost, a counterparty offers to deliver to it, and instructs to receive from it. The member gives the seed up and is back. The counterparty repeats
both calls, as the manual says, and both succeed. The member makes its own offer and instruction. Both trades are funded and agreed, and stay unmatched until they expire.

Cause: a repeat finds its offer or instruction filed and sends nothing. The first allegement and release count as sent: `may_release` (participant/src/matching.rs) makes
a release again only if the side sends a leg that the rekeyed member confirms, and `allege_at` never alleges again. A rotation that gives keys up resets neither.

With CONTROL=1 there are the same two rotations, and no seed is lost."""
from depot import *
from harness import Broken, run


def scenario():
    c = ledger("bank-a", "bank-b")
    c.up()
    give(c, "bank-a", 100, "XS1"), give(c, "bank-b", 50, "XS1"), give(c, "bank-a", 1000)
    c.kill("bank-a")
    rotate(c, "bank-a", loses_seed=not CONTROL)
    terms, gift = {"reference": "sale", "instrument": "XS1", "quantity": 7, "currency": "EUR", "cash_amount": 70, "settle_by": FAR}, leg("bank-a", "bank-b", 1, "XS1")

    def counterparty_sends():
        ok(c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms))
        instruct(c, "bank-b", "bank-a", "delivery", gift)

    counterparty_sends()
    time.sleep(5)
    rotate(c, "bank-a")
    c.up("bank-a")
    counterparty_sends()
    ok(c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms))
    instruct(c, "bank-a", "bank-a", "delivery", gift), coordinate(c, "bank-a", "delivery", "bank-a", "bank-b")
    states = lambda: [c.call("bank-a", "offer", party="bank-a", reference="sale")["state"], instruction(c, "bank-a", "bank-a", "delivery")["state"]]
    if not until(lambda: states() == ["STATE_SETTLED"] * 2, 25):
        raise Broken(f"25 s after the counterparty repeated its calls, the offer and the instruction are {states()}")
    return "both have settled"


run(scenario)
