#!/usr/bin/env python3
"""I42, N63: of two matched offers the earlier time counts, and a confirmed extension replaces the old one. The README lists this as what is
left of 3605, "if its node fails just then". No node need fail.

Trigger: a buyer extends its unmatched offer by a day, shortly before its deadline, just as the seller makes its own. The extension is
confirmed. Both offers expire at the old time. The window is about one round of the log, so it grows with a node's lag.

Cause: `extension` (participant/src/snapshot/submissions/offers.rs) sends no allegement if the replica has not read the pairing. The node
then alleges the old deadline, and corrects that only once the allegement has come back.

With CONTROL=1 the seller waits for the extension's answer.
"""
import json
import os
import random
import time

from harness import FAR, Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    links, extended, round_trip = {party: c.connect(party) for party in ("seller", "buyer")}, [], 0.02

    def send(party, path, number, **more):
        c.send(links[party], party, path, dict(more, party=party, reference=f"R{number}"))

    def answer(party):
        return json.load(links[party].getresponse())

    for number in range(1, 151):
        terms, began = {"instrument": "XS1", "quantity": number}, time.time()
        deadline = began + 0.1 + 5 * round_trip
        send("buyer", "make-offer", number, counterparty="seller", direction="DIRECTION_RECEIVE", settle_by=int(deadline * 1e6), **terms)
        answer("buyer")
        round_trip = min(0.1, (3 * round_trip + time.time() - began) / 4)
        time.sleep(max(0, deadline - random.uniform(1, 3) * round_trip - time.time()))
        sale = dict(terms, counterparty="buyer", direction="DIRECTION_DELIVER", settle_by=FAR)
        if not CONTROL:
            send("seller", "make-offer", number, **sale)
        time.sleep(random.uniform(0, 0.8) * round_trip)
        send("buyer", "amend-offer", number, settle_by=FAR, if_revision=0)
        if "error" not in answer("buyer"):
            extended.append(number)
        if CONTROL:
            send("seller", "make-offer", number, **sale)
        answer("seller")
    time.sleep(2)
    assert extended, "no extension was in time"
    ended = sum(c.call("seller", "offer", party="seller", reference=f"R{number}").get("state") in ("STATE_EXPIRED", "STATE_FAILED") for number in extended)
    if ended:
        raise Broken(f"of {len(extended)} trades whose extension was confirmed, {ended} expired a day before both deadlines")
    return f"all {len(extended)} that were extended are open"


run(scenario)
