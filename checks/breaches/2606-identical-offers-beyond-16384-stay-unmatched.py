#!/usr/bin/env python3
"""Thousands of identical offers stay unmatched on an idle ledger, if the deliverer made over 16,384 before the receiver began.

Promise (docs/integrate/offers.md): "identical trades pair one to one". And under Limits: "A node shows 16,384 alleged offers from
one member [...]. Any others still match."

What happens: bank-b makes 24,000 identical offers to deliver on a later date, as for a savings plan. bank-a then makes the 24,000
offers to receive. No fault is involved. A minute later, thousands are still UNMATCHED at both banks. Each doubling of their age
matches only a part of the rest, so they miss a date or a deadline that is not far off.

Cause: an offer to receive whose match was dropped `asks` the deliverer's node, which alleges its closest and oldest offer again
(`on_advice` in participant/src/core/offer/advices.rs). That offer goes back into its book as soon as it has been alleged
(`is_in_book` in life_cycle.rs), and stays there until the receiver's allegement binds it, which a burst defers. So most questions
are answered with an offer that is paired already. `note_advice` then lets each wait as long again as it has stood before it asks
anew, and since they were made together, they collide again.

CONTROL=1 gives each trade a quantity of its own.
"""
from bulk import many
from harness import *

TRADES = 24000


def listing(c, party, what, **more):
    token = ""
    while True:
        page = c.call(party, what, party=party, page_size=1000, page_token=token, **more)
        yield from page[what]
        token = page["next_page_token"]
        if not token:
            return


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    terms = {"instrument": "XS1", "currency": "EUR", "cash_amount": 5000, "settle_from": FAR - 3600 * 10**6, "settle_by": FAR}
    quantity = lambda number: 100 + (number if os.environ.get("CONTROL") else 0)
    for bank, other, direction in ("bank-b", "bank-a", "DIRECTION_DELIVER"), ("bank-a", "bank-b", "DIRECTION_RECEIVE"):
        side = dict(terms, party=bank, counterparty=other, direction=direction)
        many(c, bank, "make-offer", [dict(side, reference=f"r{number}", quantity=quantity(number)) for number in range(TRADES)])

    unmatched = lambda bank: sum(1 for _ in listing(c, bank, "offers", state="STATE_UNMATCHED"))
    if not until(lambda: time.sleep(5) or not unmatched("bank-a"), 70):
        raise Broken(
            "70 s after the last offer, {} of bank-a's and {} of bank-b's {} offers are unmatched, though all have the same terms".format(int(unmatched("bank-a")), int(unmatched("bank-b")), TRADES)
        )
    return f"all {TRADES} pairs have matched"


run(scenario)
