#!/usr/bin/env python3
"""N63, N124, U1: only "of two matched offers" does the earlier deadline count, and an unmatched offer is no fail.

Trigger: a funded seller's node is down. Meanwhile the buyer makes an offer, which shows as unmatched until it expires, and then makes it again
under a new reference. When the node is back, the seller's offer has expired, a day before its deadline. Its statement lists the trade as a
fail and the buyer's does not. The second offer never matches.

Cause: a receiver counts as matched only once the deliverer has answered, but a deliverer as soon as it reads the receiver's allegement
(`is_matched` in participant/src/state/schema/offers.rs). A node that catches up does so although it can no longer answer. `advance_offer`
(core/offer/life_cycle.rs) then ends its offer at the allegement's end, just before it reads the receiver's withdrawal.

With CONTROL=1 the buyer cancels its first offer, which it can do alone, before that expires.
"""
import json
import os
import time

from harness import FAR, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    c.fund("seller", 100, "XS1", "registrar")

    def ask(party, path, reference, **more):
        answer = c.call(party, path, party=party, reference=reference, **more)
        assert "error" not in answer, answer
        return answer["state"]

    terms = {"instrument": "XS1", "quantity": 100}
    purchase = dict(terms, counterparty="seller", direction="DIRECTION_RECEIVE")
    ask("seller", "make-offer", "S", counterparty="buyer", direction="DIRECTION_DELIVER", settle_by=FAR, **terms)
    c.kill("seller")
    time.sleep(3)
    deadline = time.time() + 5
    ask("buyer", "make-offer", "P1", settle_by=int(deadline * 1e6), **purchase)
    time.sleep(deadline - 2 - time.time())
    assert ask("buyer", "offer", "P1") == "STATE_UNMATCHED"
    if CONTROL:
        assert ask("buyer", "cancel-offer", "P1") == "STATE_CANCELLED"
    time.sleep(deadline + 1 - time.time())
    ask("buyer", "make-offer", "P2", settle_by=FAR, **purchase)
    c.up("seller")
    if not until(lambda: c.balance("buyer", "XS1") == 100, 10):
        assert ask("seller", "offer", "S") == "STATE_EXPIRED"
        today = time.strftime("%Y-%m-%d", time.gmtime())
        fails = {party: len(json.loads(c.cli("statement", today, "--as", party, "--json"))["fails"]) for party in ("seller", "buyer")}
        raise Broken(f"the seller's offer expired with one that never matched. The next is {ask('buyer', 'offer', 'P2')}, and the fails are {fails}")
    return "the second offer settled"


run(scenario)
