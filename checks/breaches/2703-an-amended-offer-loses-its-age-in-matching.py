#!/usr/bin/env python3
"""docs/integrate/offers.md, Matching: "The receiver's node takes the closest amount, and then the oldest offer, so identical trades pair one to one."
D6: "The closest amount matches, and then the oldest offer."

bank-b has two identical sales on hold, S-1 and then S-2, and releases S-1. bank-a then makes one purchase. It should pair with S-1, the oldest,
and settle. It pairs with S-2, which is still on hold. So nothing settles, although both banks are funded, and the released sale stays unmatched.

The cause: `on_advice` (crates/participant/src/core/offer/advices.rs) takes an alleged offer out of the books when its hold or its settle-by time
changes, and `keep_alleged_offer` files it again under a new serial. The books' order of age is that of the serials.

CONTROL=1 makes S-1 without a hold, so that it needs no amendment."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def cluster():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def ask(c, party, *words):
    return json.loads(c.cli(*words, "--as", party, "--json"))


def sell(c, reference, *terms):
    return ask(c, "bank-b", "offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", reference, *terms)


def buy(c, reference, *terms):
    return ask(c, "bank-a", "offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", reference, *terms)


def offer(c, party, reference):
    return ask(c, party, "offers", "show", reference)


def scenario():
    c = cluster()
    c.fund("bank-a", 100_000), c.fund("bank-b", 1000, "XS1", "registrar")
    terms = "--for", "9950 EUR", "--settle-within", "1h"
    sell(c, "S-1", *terms, *["--hold"] * (not CONTROL))
    sell(c, "S-2", *terms, "--hold")
    if not CONTROL:
        ask(c, "bank-b", "offers", "amend", "S-1", "--release")
    time.sleep(2)
    buy(c, "P-1", *terms)
    if not until(lambda: offer(c, "bank-b", "S-1")["state"] == "STATE_SETTLED", 10):
        states = {it: offer(c, "bank-b", it)["state"] for it in ("S-1", "S-2")}
        assert states["S-2"] != "STATE_UNMATCHED", states
        raise Broken(f"the purchase paired with the younger sale, which is on hold, and nothing settled: {states}")
    return "the oldest sale matched and settled"


run(scenario)
