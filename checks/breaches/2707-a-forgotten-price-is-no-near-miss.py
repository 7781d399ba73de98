#!/usr/bin/env python3
"""docs/integrate/offers.md: for an unmatched offer, "`near_misses` names each field in which alone an alleged offer differs, with the other party's
value". The command line has the words for this case: "An alleged offer would match, but it is free of payment."

The seller forgets `--for`, so its offer is free of payment. The buyer's is the same trade against 9,950 EUR. Both stay unmatched, and neither bank
is shown a near miss.

The cause: `near_miss` (crates/participant/src/snapshot/queries/offers.rs) finds the offer in the book without the currency, and then drops it
because the cash amounts differ by more than the tolerance. An offer that is free of payment has the amount 0, so they always do.

CONTROL=1 has the seller give another currency instead."""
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
    c.cli("govern", "add-instrument", "USD", "--kind", "cash", "--issuer", "central-bank")
    sell(c, "S", "--settle-within", "1h", *["--for", "9950 USD"] * CONTROL)
    buy(c, "P", "--settle-within", "1h", "--for", "9950 EUR")
    for party in "bank-a", "bank-b":
        assert until(lambda: any(it["state"] == "STATE_ALLEGED" for it in ask(c, party, "offers", "list")["offers"]), 10)  # noqa: B023
    misses = [offer(c, "bank-a", "P")["near_misses"], offer(c, "bank-b", "S")["near_misses"]]
    if not all(misses):
        raise Broken(f"the offers differ only in `--for`, and the buyer's and the seller's near misses are {misses}")
    return "both banks are shown the near miss"


run(scenario)
