#!/usr/bin/env python3
"""I47: "Within a rank the longest due goes first". docs/integrate/dates.md: when a freeze ends, "none of their own rank or a lower one takes their funds".

A bank has 100 EUR and three matched payments of normal priority, of 100, 10 and 50, filed in that order and with deadlines in that order. Its account
is frozen, which also stops 900 instructions that are on hold. The bank opens the account. The two later payments settle, and the earliest, which the
cash covered, is left waiting for funds. There is no fault.

Cause: `claimed_from` (crates/participant/src/standing.rs) keeps the needs of all that have yet to be woken from their whole rank, so also from
earlier ones. The 50 that are kept for the last payment make the first seem short, and the second passes it as one that the funds do not cover.

CONTROL=1 leaves out the instructions on hold."""
import os
import time

from desk import CONTROL, exchange, must, obstacles, soon
from harness import FAR, Broken, Cluster, leg, run, until

OTHERS = 0 if CONTROL else int(os.environ.get("OTHERS", "900"))


def once():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    held = {"party": "bank-a", "coordinator": "bank-b", "legs": [leg("bank-a", "bank-b", 1)], "settle_by": soon(7200), "hold": True}
    for first in range(0, OTHERS, 1000):
        exchange(c, "bank-a", [("instruct", dict(held, trade_id=f"held-{it}")) for it in range(first, min(OTHERS, first + 1000))])

    def show(id):
        return c.call("bank-a", "instruction", party="bank-a", coordinator="bank-b", trade_id=id)

    payments = {"a-first": (100, soon(3000)), "b-second": (10, soon(3600)), "x-third": (50, FAR)}
    for id, (amount, settle_by) in payments.items():
        terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": settle_by, "legs": [leg("bank-a", "bank-b", amount)]}
        must(c, "bank-a", "instruct", party="bank-a", priority="PRIORITY_NORMAL", hold=True, **terms)
        must(c, "bank-b", "instruct", party="bank-b", **terms)
        must(c, "bank-b", "coordinate", coordinator="bank-b", trade_id=id, settle_by=settle_by, sides=["bank-a", "bank-b"])
        time.sleep(1)
    must(c, "bank-a", "set-account", party="bank-a", account="bank-a", state="STATE_FROZEN")
    time.sleep(2)
    for id in payments:
        must(c, "bank-a", "amend-instruction", party="bank-a", coordinator="bank-b", trade_id=id, hold="HOLD_OFF")
    assert until(lambda: all(show(it)["state"] == "STATE_PENDING" and obstacles(show(it)) == ["KIND_FROZEN"] for it in payments), 30), show("a-first")
    time.sleep(2)
    must(c, "bank-a", "set-account", party="bank-a", account="bank-a", state="STATE_OPEN", as_of=show("x-third")["offset"])
    assert until(lambda: c.balance("bank-b") > 0, 30)
    time.sleep(3)
    if show("a-first")["state"] != "STATE_SETTLED":
        settled = [it for it in payments if show(it)["state"] == "STATE_SETTLED"]
        raise Broken(f"once the account was opened, {settled} took its cash, and the earliest payment, which that covered, waits for {obstacles(show('a-first'))}")
    c.kill(*list(c.processes))


def scenario():
    """The second must be attempted within the 0.14 s that the list takes, which a busy machine may miss."""
    for _ in range(2):
        once()
    return "the cash went to the earliest payment, twice"


run(scenario)
