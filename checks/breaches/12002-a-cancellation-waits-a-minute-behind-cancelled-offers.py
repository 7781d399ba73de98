#!/usr/bin/env python3
"""I15: "If one of more than two sides cancels, the rest see KIND_SIDE_CANCELLED". I46: only instructions that are matched keep funds from lower ones. I2.

Trigger: bank-z cancels 15,000 of its own unmatched offers to bank-c. It also coordinates a trade of three sides, which bank-b then cancels. bank-c's side of that has
a high priority. Its node is not told for most of a minute, so it keeps bank-c's cash, and a funded payment with 15 s to settle expires. Nothing is overloaded or down.

Cause: each cancelled offer leaves a row in UNTOLD_CANCELLATIONS (`withdraw`, crates/participant/src/core/offer/life_cycle.rs), and a cancellation that is passed on joins
them. `reminders` (snapshot/submissions/reminders.rs) sends 16 rows to a member in a round, in the order of their keys, and rounds are 50 ms apart.

CONTROL=1 leaves the offers standing."""
import os
import time

from desk import CONTROL, exchange, must, obstacles, soon
from harness import FAR, Broken, Cluster, leg, run, until

COUNT = int(os.environ.get("COUNT", "15000"))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-b": 1, "bank-c": 1, "bank-z": 1}, sequencers=4)
    c.up()
    c.fund("bank-c", 100)
    chunks = [[{"party": "bank-z", "reference": f"r{it}"} for it in range(first, first + 1000)] for first in range(0, COUNT, 1000)]
    terms = {"counterparty": "bank-c", "direction": "DIRECTION_DELIVER", "instrument": "XS1", "quantity": 1, "settle_by": FAR}
    for chunk in chunks:
        exchange(c, "bank-z", [("make_offer", dict(it, **terms)) for it in chunk])
    name, paid, owed = {"coordinator": "bank-z", "trade_id": "t"}, leg("bank-c", "bank-z", 100), leg("bank-b", "bank-z", 1, "XS1")
    must(c, "bank-b", "instruct", party="bank-b", legs=[owed], settle_by=FAR, **name)
    must(c, "bank-c", "instruct", party="bank-c", legs=[paid], settle_by=FAR, priority="PRIORITY_HIGH", **name)
    must(c, "bank-z", "instruct", party="bank-z", legs=[paid, owed], settle_by=FAR, **name)
    must(c, "bank-z", "coordinate", sides=["bank-b", "bank-c", "bank-z"], settle_by=FAR, **name)
    show = lambda key: must(c, "bank-c", "instruction", party="bank-c", **key)
    assert until(lambda: show(name)["state"] == "STATE_PENDING", 30)
    for chunk in () if CONTROL else chunks:
        exchange(c, "bank-z", [("cancel_offer", it) for it in chunk])
    must(c, "bank-b", "cancel-instruction", party="bank-b", **name)
    began, other, end = time.time(), {"coordinator": "bank-c", "trade_id": "p"}, soon(15)
    for party in "bank-b", "bank-c":
        must(c, party, "instruct", party=party, legs=[leg("bank-c", "bank-b", 100)], settle_by=end, **other)
    must(c, "bank-c", "coordinate", sides=["bank-b", "bank-c"], settle_by=end, **other)
    until(lambda: "KIND_SIDE_CANCELLED" in obstacles(show(name)), 150)
    late = time.time() - began
    until(lambda: show(other)["state"] in ("STATE_SETTLED", "STATE_EXPIRED"), 20)
    said = f"bank-c heard of the cancellation after {late:.1f} s, and its funded payment is {show(other)['state']}"
    if show(other)["state"] != "STATE_SETTLED":
        raise Broken(said)
    return said


run(scenario)
