#!/usr/bin/env python3
"""N54, I42, I17: a high instruction collects funds only while it is matched, and what is funded and due settles.

Trigger: no fault. In a chain, a pays b with high priority, and b pays c. Then c cancels, so the trade can never settle.
At a it still shows as matched and goes on collecting, and a's funded payment to another bank expires.
Cause: `cancellation` in participant/src/snapshot/submissions/cancel.rs tells only the counterparties, the issuers and
the coordinator. Unlike an expiry, nobody passes it on, so `rank.blocks` stays set at the other sides until the deadline.
CONTROL=1 has b cancel, which is a's counterparty.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)

    def deal(id, sides, legs, settle_by, **more):
        terms = {"coordinator": "b", "trade_id": id, "sides": sides, "settle_by": settle_by}
        for party in sides:
            own = [it for it in legs if party in (it["sender"], it["receiver"])]
            assert outcome(c.call(party, "instruct", party=party, legs=own, **terms, **more)) == "PENDING"
        assert "error" not in c.call("b", "coordinate", **terms)

    def state(id):
        return c.call("a", "instruction", party="a", coordinator="b", trade_id=id)["state"]

    deal("chain", ["a", "b", "c"], [leg("a", "b", 500), leg("b", "c", 5)], FAR, priority="PRIORITY_HIGH")
    assert until(lambda: state("chain") == "STATE_PENDING", 10)
    who = "b" if os.environ.get("CONTROL") else "c"
    assert c.call(who, "cancel-instruction", party=who, coordinator="b", trade_id="chain")["state"] == "STATE_CANCELLED"
    deal("payment", ["a", "b"], [leg("a", "b", 50)], int((time.time() + 25) * 1e6))
    assert until(lambda: state("payment") in ("STATE_SETTLED", "STATE_EXPIRED"), 40)
    if state("payment") == "STATE_EXPIRED":
        raise Broken("a funded payment expired behind a cancelled trade, which a sees as " + state("chain"))
    return "the payment settled"


run(scenario)
