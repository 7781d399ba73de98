#!/usr/bin/env python3
"""offers.md, Limits: "After 100 matches that come to nothing, which takes a hostile counterparty, an offer fails with INSTRUCTION_MISMATCH."
README: killing or restarting a node may cost time, but never a right answer.

bank-a offers to receive, with a day's time, and its node stops. bank-b, which is honest and funded, offers to deliver with a short
settle-by time, and offers again each time that runs out. After 110 of those it makes one with a day's time. When bank-a's node is back,
bank-a's offer has failed for good with INSTRUCTION_MISMATCH, although no terms ever differed, and bank-b's stays unmatched.

Cause: as it catches up, the receiver's node pairs the offer with each of the expired ones in turn, and `restart_offer`
(crates/participant/src/core/offer/life_cycle.rs) counts every such pairing against MAX_RESTARTS, although none was ever bound.

CONTROL=1 leaves bank-a's node running."""
from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    terms = {"instrument": "XS1", "quantity": 100}
    show = lambda: c.call("bank-a", "offer", party="bank-a", reference="purchase")
    sell = lambda reference, **more: c.call("bank-b", "make-offer", party="bank-b", reference=reference, direction="DIRECTION_DELIVER", counterparty="bank-a", **terms, **more)
    answer = c.call("bank-a", "make-offer", party="bank-a", reference="purchase", direction="DIRECTION_RECEIVE", counterparty="bank-b", settle_by=FAR, **terms)
    assert answer["state"] == "STATE_UNMATCHED", answer
    if not CONTROL:
        c.kill("bank-a")
    states = []
    while states.count("STATE_EXPIRED") < 110 and "STATE_SETTLED" not in states:
        assert len(states) < 400, states
        states.append(sell(f"sale-{len(states)}", settle_by=int((time.time() + 0.4) * 10**6), wait=True).get("state"))
    sell("last", settle_by=FAR)
    if not CONTROL:
        c.up("bank-a")
    until(lambda: show()["state"] in ("STATE_SETTLED", "STATE_FAILED"), 20)
    if show()["state"] != "STATE_SETTLED":
        raise Broken("after the restart bank-a's offer is {} {}, with a funded offer that matches it".format(show()["state"], show().get("problem", {}).get("code", "")))
    return "the offer has settled"


run(scenario)
