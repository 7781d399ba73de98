#!/usr/bin/env python3
"""N52, N43 (docs/integrate/dates.md): funds go to normal instructions before low ones, and an attempt "that would leave an
earlier instruction short is then POSTPONED".

Trigger: no fault. A bank with 101 owes a low and a normal payment of 100, to which the payee gave one date. It also has a purchase
for 101 whose seller has no bonds, and a low payment of 1 that is due 2 s before that date. The low payment of 100 takes the cash.
Cause: the payment of 1 gives way to the purchase in vain, which uses up the account's contest. `is_out_of_turn`
(participant/src/core/instruction/contenders.rs) then keeps no order at all for `BETWEEN_CONTESTS`, even for what falls due meanwhile.
CONTROL=1 has the payment of 1 fall due 5 s before.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 101)
    assert until(lambda: c.balance("a") == 101, 10)
    date = int(time.time() + 10) * 10**6

    def agree(id, priority, legs, **dated):
        terms = {"coordinator": "b", "trade_id": id, "settle_by": FAR}
        assert outcome(c.call("a", "instruct", party="a", legs=legs, priority="PRIORITY_" + priority, **terms)) == "PENDING"
        assert outcome(c.call("b", "instruct", party="b", legs=legs, **terms, **dated)) == "PENDING"
        assert outcome(c.call("b", "coordinate", sides=["a", "b"], **terms)) == "PENDING"

    def states():
        return [c.call("a", "instruction", party="a", coordinator="b", trade_id=id)["state"] for id in ("low", "normal")]

    agree("purchase", "NORMAL", [leg("a", "b", 101), leg("b", "a", 1, "XS1")])
    agree("small", "LOW", [leg("a", "b", 1)], settle_from=date - (5 if os.environ.get("CONTROL") else 2) * 10**6)
    agree("low", "LOW", [leg("a", "b", 100)], settle_from=date)
    agree("normal", "NORMAL", [leg("a", "b", 100)], settle_from=date)
    assert until(lambda: states() == ["STATE_PENDING"] * 2, 5) and time.time() + 5 < date / 1e6, "the machine is too slow"
    assert until(lambda: "STATE_SETTLED" in states(), 30), states()
    time.sleep(2)
    if states()[0] == "STATE_SETTLED":
        raise Broken("the low payment took the cash, and the normal one is " + states()[1])
    return "the normal payment went first"


run(scenario)
