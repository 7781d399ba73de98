#!/usr/bin/env python3
"""docs/integrate/offers.md: "Of two matched offers, the earlier time counts."

The seller's offer ends in 12 s, and the buyer's tomorrow. They match. `offers show` tells the buyer "It can settle until" tomorrow, and nothing
there names the seller's time, although the buyer's node has it in the allegement. The offer expires 12 s later. A desk that goes by this line
brings its cash too late, and does not ask the seller to extend.

The cause: `status_text` (crates/harbourline/src/calls/offers.rs) prints the party's own `settle_by` as the time until which it can settle.
`OfferRecord::status` (crates/participant/src/state/schema/offers.rs) gives no other.

CONTROL=1 gives the seller the same deadline as the buyer."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def now():
    return int(time.time() * SECOND)


def sleep_until(offset):
    time.sleep(max(0, (offset - now()) / SECOND))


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
    c.fund("bank-b", 100, "XS1", "registrar")
    soon = now() + 12 * SECOND
    earlier, later = (time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(it // SECOND)) for it in (soon, FAR))
    sell(c, "S", "--for", "9950 EUR", "--settle-by", later if CONTROL else earlier)
    buy(c, "P", "--for", "9950 EUR", "--settle-by", later)
    assert until(lambda: offer(c, "bank-a", "P")["state"] == "STATE_PENDING", 5)
    time.sleep(2)
    shown = c.cli("offers", "show", "P", "--as", "bank-a")
    assert now() < soon - SECOND
    sleep_until(soon + 2 * SECOND)
    c.fund("bank-a", 10_000)
    if until(lambda: offer(c, "bank-a", "P")["state"] == "STATE_SETTLED", 5):
        return "it settled within the time that was shown"
    if "can settle until " + later in shown and earlier not in shown:
        raise Broken(f"the buyer was told that it can settle until {later}, and it expired at {earlier}")
    return "the buyer was not promised the later time"


run(scenario)
