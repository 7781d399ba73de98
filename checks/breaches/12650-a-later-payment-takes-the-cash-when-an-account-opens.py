#!/usr/bin/env python3
"""I47: "Within a rank the longest due goes first". A7: what a frozen account stopped "goes on when it opens".

A bank has 100 EUR and two matched payments of 100, both of normal priority, filed two seconds apart. Its account is frozen, which also stops 900
instructions that are on hold and need no funds meanwhile. The bank opens the account. The later payment takes the cash, and the earlier one is left
waiting for funds. There is no fault. Format 7 kept the order for up to 1,024 open instructions.

Cause: `wake_page` (crates/participant/src/core/bars.rs) wakes 64 rows every 10 ms, in the order in which they were listed, which is that of their
deadlines and ids. One that has yet to be woken is no contender, and `claimed_from` (standing.rs) keeps its needs only from lower ranks.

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
    exchange(c, "bank-a", [("instruct", dict(held, trade_id=f"held-{it}")) for it in range(OTHERS)])

    def show(id):
        return c.call("bank-a", "instruction", party="bank-a", coordinator="bank-b", trade_id=id)

    payments = {"x-earlier": FAR, "a-later": soon(3600)}
    for id, settle_by in payments.items():
        terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": settle_by, "legs": [leg("bank-a", "bank-b", 100)]}
        must(c, "bank-a", "instruct", party="bank-a", priority="PRIORITY_NORMAL", hold=True, **terms)
        must(c, "bank-b", "instruct", party="bank-b", **terms)
        must(c, "bank-b", "coordinate", coordinator="bank-b", trade_id=id, settle_by=settle_by, sides=["bank-a", "bank-b"])
        time.sleep(2)
    must(c, "bank-a", "set-account", party="bank-a", account="bank-a", state="STATE_FROZEN")
    time.sleep(3)
    for id in payments:
        must(c, "bank-a", "amend-instruction", party="bank-a", coordinator="bank-b", trade_id=id, hold="HOLD_OFF")
    assert until(lambda: all(show(it)["state"] == "STATE_PENDING" and obstacles(show(it)) == ["KIND_FROZEN"] for it in payments), 30), show("a-later")
    time.sleep(2)
    must(c, "bank-a", "set-account", party="bank-a", account="bank-a", state="STATE_OPEN", as_of=show("a-later")["offset"])
    assert until(lambda: c.balance("bank-b") == 100, 30)
    time.sleep(1)
    if show("a-later")["state"] == "STATE_SETTLED":
        raise Broken(f"once the account was opened, the later payment took its 100 EUR, and the earlier one waits for {obstacles(show('x-earlier'))}")
    c.kill(*list(c.processes))


def scenario():
    """The later one must be attempted within the 0.14 s that the list takes, which a busy machine may miss."""
    for _ in range(4):
        once()
    return "the cash went to the earlier payment, four times"


run(scenario)
