#!/usr/bin/env python3
"""I46: an instruction spends what is left after the higher ones that are "not held or suspended". A7: a frozen one "collects no funds".

A bank has 100 EUR, and a normal payment of 100 to a party that governance has suspended. Its account was frozen before it filed that and 40,000
instructions on hold. It opens the account, and makes a payment of 100 to a third bank, with three seconds to settle. That shows KIND_FUNDS and ends as
EXPIRED, with the cash in the account and the suspension in force throughout. There is no fault.

Cause: `count_stop` (crates/participant/src/core/bars.rs) adds a claim to the sums of each of its bars, and `claimed_from` (standing.rs) counts
it against its own rank while any one of those is being woken, although another still stands.

CONTROL=1 leaves out the suspended payment."""
import os
import time

from desk import CONTROL, exchange, must, obstacles, soon
from harness import FAR, Broken, Cluster, leg, run, until

BOOK = int(os.environ.get("BOOK", "40000"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)

    def show(id):
        return c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id=id)

    def pay(id, payee, settle_by, **controls):
        terms = {"coordinator": "bank-a", "trade_id": id, "settle_by": settle_by}
        for party, more in (payee, {}), ("bank-a", controls):
            must(c, party, "instruct", party=party, legs=[leg("bank-a", payee, 100)], **terms, **more)
        return terms

    must(c, "bank-a", "set-account", party="bank-a", account="bank-a/client", state="STATE_OPEN")
    must(c, "bank-a", "set-account", party="bank-a", account="bank-a", state="STATE_FROZEN")
    held = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-a", "bank-a/client", 1)], "settle_by": soon(7200), "hold": True}
    for first in range(0, BOOK, 1000):
        exchange(c, "bank-a", [("instruct", dict(held, trade_id=f"held-{it}")) for it in range(first, first + 1000)])
    if not CONTROL:
        pay("stopped", "bank-b", FAR)
        assert until(lambda: show("stopped")["state"] == "STATE_PENDING", 10)
    c.cli("govern", "suspend", "--party", "bank-b")
    time.sleep(5)
    must(c, "bank-a", "set-account", party="bank-a", account="bank-a", state="STATE_OPEN", as_of=show("held-0")["offset"])
    must(c, "bank-a", "coordinate", sides=["bank-a", "bank-c"], **pay("funded", "bank-c", soon(3)))
    seen = set()
    until(lambda: seen.update(obstacles(it := show("funded"))) or it["state"] in ("STATE_SETTLED", "STATE_EXPIRED"), 15)
    assert CONTROL or "KIND_SUSPENDED" in obstacles(show("stopped")), show("stopped")
    if (state := show("funded")["state"]) != "STATE_SETTLED":
        raise Broken(f"with {c.balance('bank-a')} EUR that only a suspended payment wants, a payment of 100 showed {sorted(seen)} and is {state}")
    return "the suspended payment kept nothing"


run(scenario)
