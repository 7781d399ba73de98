#!/usr/bin/env python3
"""Known, and until now only read. docs/operate/quotas.md, and G14: what one member does must not stop another's trades.

An issuer without any cash announces coupon after coupon on a bond of which a small member's accounts hold one unit each, and which they have given back since. The member's node answers each payment, until its quota is
gone. Its own trades then get `QUOTA_EXCEEDED`, and it is left with thousands of open instructions that have no deadline and that no call cancels.

Cause: `accept_payment` (participant/src/core/events/payments.rs) files an instruction on the issuer's word, whose release and allegement count against the holder's member.

With CONTROL=1 there is one coupon."""
from depot import *
from harness import Broken, outcome, run


def scenario():
    c = ledger("small-bank", settings="[quotas.small-bank]\nbytes_per_s = 10000\nburst_bytes = 8000000\n")
    c.up()
    accounts = [f"small-bank/c{n}" for n in range(50)]
    give(c, "small-bank", 1000)
    record_at = max(give(c, it, 1, "XS1") for it in accounts)
    c.grant("registrar", "small-bank", "XS1")
    c.settle("small-bank", "back", *[leg(it, "registrar", 1, "XS1") for it in accounts])
    for n in range(1 if CONTROL else 120):
        coupon(c, f"C{n}", record_at)
    time.sleep(5)
    answers = []
    for n in range(20):
        link = c.connect("small-bank")
        c.send(link, "small-bank", "submit", {"submitter": "small-bank", "trade_id": f"own-{n}", "legs": [leg("small-bank", accounts[0], 1)], "wait": True})
        answers.append(outcome(json.load(link.getresponse())))
        if answers[-1] != "COMMITTED":
            raise Broken(f"after the issuer's unfunded coupons, the member's own trade number {n + 1} gets {answers[-1]}")
    return "the member's own trades went on"


run(scenario)
