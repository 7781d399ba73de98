#!/usr/bin/env python3
"""I46: a suspended instruction keeps no funds. docs/integrate/dates.md: "After a freeze or a suspension, a node looks through its instructions at
about 20,000 a second, and one may keep its funds until then".

bank-b instructs a payment from bank-a, and its node goes down. bank-a files 6,000 instructions with bank-b, and its side of that payment, which has
high priority, is matched and collects its 100 EUR. Governance suspends bank-b. Five seconds later bank-a pays 100 to a third bank, with five seconds
to settle. That is never tried, and ends as EXPIRED. Format 7 frees the cash within a second.

Cause: only the scheduler tells the core of a new bar, and `Look::act` (crates/participant/src/scheduler/look.rs) asks `has_other_bars` only if no
follow-up is due. An allegement to a silent member is due, and waits for the trickle, which sends 200 a second.

CONTROL=1 leaves out the 6,000."""
import os
import time

from desk import CONTROL, exchange, must, obstacles, soon
from harness import FAR, Broken, Cluster, leg, run, until

BOOK = 0 if CONTROL else int(os.environ.get("BOOK", "6000"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)

    def show(id):
        return c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id=id)

    urgent = {"coordinator": "bank-a", "trade_id": "urgent", "settle_by": FAR, "legs": [leg("bank-a", "bank-b", 100)]}
    must(c, "bank-b", "instruct", party="bank-b", **urgent)
    time.sleep(2)
    c.kill("bank-b")
    receipt = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-b", "bank-a", 1)], "settle_by": soon(7200)}
    must(c, "bank-a", "instruct", trade_id="first", **receipt)
    time.sleep(5)
    for first in range(0, BOOK, 1000):
        exchange(c, "bank-a", [("instruct", dict(receipt, trade_id=f"receipt-{it}")) for it in range(first, first + 1000)])
    must(c, "bank-a", "instruct", party="bank-a", priority="PRIORITY_HIGH", **urgent)
    assert until(lambda: show("urgent")["state"] == "STATE_PENDING", 10), show("urgent")
    c.cli("govern", "suspend", "--member", "bank-b")
    time.sleep(5)
    terms = {"coordinator": "bank-a", "trade_id": "funded", "settle_by": soon(5)}
    for party in "bank-c", "bank-a":
        must(c, party, "instruct", party=party, legs=[leg("bank-a", "bank-c", 100)], **terms)
    must(c, "bank-a", "coordinate", sides=["bank-a", "bank-c"], **terms)
    seen = set()
    until(lambda: seen.update(obstacles(it := show("funded"))) or it["state"] in ("STATE_SETTLED", "STATE_EXPIRED"), 15)
    if (state := show("funded")["state"]) != "STATE_SETTLED":
        raise Broken(f"10 s after the suspension, a payment that shows {obstacles(show('urgent'))} still kept the cash: another showed {sorted(seen)} and is {state}")
    return "the suspension freed the cash"


run(scenario)
