#!/usr/bin/env python3
"""R12: a statement "lists every movement and every fail". statements.md: `fails` has each leg that did not commit.

Trigger: a part of 30 in 100 is in flight as the offers' deadline passes, and then commits. Here a pause of the registrar's node keeps it in
flight. Both offers are expired with 70 undelivered, and neither party's statement has a fail.

Cause: `instruct_remainder` (participant/src/core/offer/life_cycle.rs) files no instruction once the time is over, and a statement finds fails
only among instructions (harbourline/src/commands/reading/statement/fails.rs).

With CONTROL=1 the pause ends before the deadline.
"""
import json
import os
import signal
import time

from harness import Broken, Cluster, run, until

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    c.cli("govern", "set-timeout", "10s")
    c.fund("seller", 30, "XS1", "registrar")
    deadline = time.time() + 9
    today, close = time.strftime("%Y-%m-%d", time.gmtime()), int(deadline + 3600) * SECOND
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": [{"date": today, "opens_at": close - 3700 * SECOND, "cash_cut_off": close, "closes_at": close}]}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")

    def ask(party, path, **more):
        answer = c.call(party, path, party=party, reference="R", **more)
        assert "error" not in answer, answer
        return answer["state"], int(answer["settled_quantity"])

    terms = {"instrument": "XS1", "quantity": 100, "currency": "EUR", "cash_amount": 1000, "min_partial": 10, "settle_by": int(deadline * SECOND)}
    ask("seller", "make-offer", counterparty="buyer", direction="DIRECTION_DELIVER", **terms)
    ask("buyer", "make-offer", counterparty="seller", direction="DIRECTION_RECEIVE", **terms)
    time.sleep(deadline - 2.5 - time.time())
    c.send_signal(signal.SIGSTOP, "registrar")
    c.fund("buyer", 1000)
    assert until(lambda: ask("buyer", "offer") == ("STATE_IN_FLIGHT", 0), 1), "the registrar was silent before the attempt"
    if not CONTROL:
        time.sleep(deadline + 0.3 - time.time())
    c.send_signal(signal.SIGCONT, "registrar")
    assert until(lambda: all(ask(party, "offer") == ("STATE_EXPIRED", 30) for party in ("seller", "buyer")), 10)
    fails = {party: len(json.loads(c.cli("statement", today, "--as", party, "--json"))["fails"]) for party in ("seller", "buyer")}
    if not all(fails.values()):
        raise Broken(f"70 of 100 bonds have expired undelivered, and the statements list so many fails: {fails}")
    return "both statements list the remainder"


run(scenario)
