#!/usr/bin/env python3
"""docs/integrate/instructions.md: "If one of more than two sides cancels, the coordinator's node withdraws the trade from the rest".

Trigger: no fault. In a chain, a pays b with high priority, and b pays c. All three instruct, c cancels, and only then b coordinates.
Unless a is told, its instruction goes on collecting, and its funded payment expires.
CONTROL=1 coordinates before the cancellation. This case is fixed.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)

    def instruct(id, sides, legs, settle_by):
        terms = {"coordinator": "b", "trade_id": id, "sides": sides, "settle_by": settle_by}
        for party in sides:
            own = [it for it in legs if party in (it["sender"], it["receiver"])]
            assert outcome(c.call(party, "instruct", party=party, legs=own, priority="PRIORITY_HIGH", **terms)) == "PENDING"
        return terms

    def coordinate(terms):
        assert "error" not in c.call("b", "coordinate", **terms)

    def state(party, id):
        return c.call(party, "instruction", party=party, coordinator="b", trade_id=id)["state"]

    chain = instruct("chain", ["a", "b", "c"], [leg("a", "b", 500), leg("b", "c", 5)], FAR)
    assert until(lambda: state("a", "chain") == state("c", "chain") == "STATE_PENDING", 10)
    if CONTROL:
        coordinate(chain)
    assert c.call("c", "cancel-instruction", party="c", coordinator="b", trade_id="chain")["state"] == "STATE_CANCELLED"
    assert until(lambda: state("b", "chain") == "STATE_UNMATCHED", 10)
    coordinate(chain)
    coordinate(instruct("payment", ["a", "b"], [leg("a", "b", 50)], int((time.time() + 25) * 1e6)))
    assert until(lambda: state("a", "payment") in ("STATE_SETTLED", "STATE_EXPIRED"), 40)
    if state("a", "payment") == "STATE_EXPIRED":
        raise Broken("a funded payment expired behind a cancelled trade, which a sees as " + state("a", "chain"))
    return "the payment settled"


run(scenario)
