#!/usr/bin/env python3
"""I46: an instruction spends what is left after the higher ones that are "not held or suspended". A7: a frozen one "collects no funds".

A bank has 100 EUR, and a high payment of 100 to a party that governance has suspended, which therefore keeps nothing. The bank opens a frozen client
account on which 40,000 instructions wait. They have nothing to do with its own cash. Just then it makes a payment of 100 to a third bank, with three
seconds to settle. That shows KIND_FUNDS and ends as EXPIRED, with the cash in the account and the suspension in force throughout. There is no fault.

Cause: while any list of the node is being woken, `claimed_from` (crates/participant/src/standing.rs) counts the `STOPPED` sums of every account,
and those are over all bars, whether lifted or not. A list is woken at 6,400 rows a second.

CONTROL=1 leaves the client account frozen."""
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

    pay("urgent", "bank-b", FAR, priority="PRIORITY_HIGH")
    assert until(lambda: show("urgent")["state"] == "STATE_PENDING", 10)
    c.cli("govern", "suspend", "--party", "bank-b")
    for state in "STATE_OPEN", "STATE_FROZEN":
        must(c, "bank-a", "set-account", party="bank-a", account="bank-a/client", state=state)
    held = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-a/client", "bank-a", 1)], "settle_by": FAR, "hold": True}
    for first in range(0, BOOK, 1000):
        exchange(c, "bank-a", [("instruct", dict(held, trade_id=f"held-{it}")) for it in range(first, first + 1000)])
    time.sleep(8)
    if not CONTROL:
        must(c, "bank-a", "set-account", party="bank-a", account="bank-a/client", state="STATE_OPEN", as_of=show("urgent")["offset"])
    must(c, "bank-a", "coordinate", sides=["bank-a", "bank-c"], **pay("funded", "bank-c", soon(3)))
    seen = set()
    until(lambda: seen.update(obstacles(it := show("funded"))) or it["state"] in ("STATE_SETTLED", "STATE_EXPIRED"), 15)
    assert "KIND_SUSPENDED" in obstacles(show("urgent")), show("urgent")
    if (state := show("funded")["state"]) != "STATE_SETTLED":
        raise Broken(f"with {c.balance('bank-a')} EUR that only a suspended payment wants, a payment of 100 showed {sorted(seen)} and is {state}")
    return "the suspended payment kept nothing"


run(scenario)
