#!/usr/bin/env python3
"""I45, U1, and dates.md: a deadline at a day's close "follows the close at every node". This is what the fix of 3485 leaves.

Trigger: a buyer's offer has no settlement date, and lasts until today's close. Governance brings the close forward, the offer matches, and
governance puts the close back while the buyer's node is down. The seller's offer expires at the withdrawn close, and takes the buyer's along.

Cause: `allege` (participant/src/snapshot/submissions/follow_up.rs) tells the deadline that the party gave only together with a `timing`.
An instruction that an offer files after the cut, at its match or after a part, has none unless it is dated or held. So the other node takes
the cut deadline for the party's own.

With CONTROL=1 the offers match before the close is brought forward.
"""
import json
import os
import time

from harness import FAR, Broken, Cluster, run, until

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    opening = int(time.time()) - 60
    today = time.strftime("%Y-%m-%d", time.gmtime(opening))

    def close_at(close):
        day = {"date": today, "opens_at": opening * SECOND, "cash_cut_off": close * SECOND, "closes_at": close * SECOND}
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [day]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")

    def ask(party, path, **more):
        answer = c.call(party, path, party=party, reference="R", **more)
        assert "error" not in answer, answer
        return answer["state"]

    def match():
        ask("seller", "make-offer", counterparty="buyer", direction="DIRECTION_DELIVER", settle_by=FAR, **terms)
        assert until(lambda: ask("buyer", "offer") == "STATE_PENDING", 8)

    terms, close = {"instrument": "XS1", "quantity": 100}, opening + 3600
    close_at(close)
    ask("buyer", "make-offer", counterparty="seller", direction="DIRECTION_RECEIVE", settle_by_date=today, **terms)
    if CONTROL:
        match()
    early = int(time.time()) + 15
    close_at(early)
    match()
    time.sleep(2)
    c.kill("buyer")
    close_at(close)
    assert time.time() < early, "too slow"
    time.sleep(early + 2 - time.time())
    c.up("buyer")
    c.fund("seller", 100, "XS1", "registrar")
    if not until(lambda: c.balance("buyer", "XS1") == 100, 10):
        states = [ask(party, "offer") for party in ("seller", "buyer")]
        assert "STATE_EXPIRED" in states, states
        raise Broken(f"an hour before the close and the earlier deadline, the offers are {states}")
    return "it settled"


run(scenario)
