#!/usr/bin/env python3
"""I52, N74: a ring that balances settles, about two seconds after it is matched.

Trigger: no fault. Two banks owe each other 1,000, and neither has cash. Each of them also awaits 64 earlier payments
of 1,000 that are dated tomorrow. With FAILS=1 each awaits just 8, which are due, from a bank that has no cash.
Cause: `nearest` in participant/src/netting/links.rs always begins at the same place among the account's credits. It
passes 64 at most, of which those that are not due count too, and even its random choice is among the first 8.
CONTROL=1 has 63 dated payments, or no fails.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until

FAILS = bool(os.environ.get("FAILS"))
OTHERS = (0 if FAILS else 63) if os.environ.get("CONTROL") else 8 if FAILS else 64


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1}, 'netting_agent = "central-bank"', sequencers=4)
    c.up()

    def owe(id, payer, payee, **more):
        terms = {"coordinator": payer, "trade_id": id, "settle_by": FAR, "netting": True}
        for party in payer, payee:
            answer = c.call(party, "instruct", party=party, legs=[leg(payer, payee, 1000)], **terms, **more)
            assert outcome(answer) == "PENDING", answer
        assert outcome(c.call(payer, "coordinate", sides=[payer, payee], **terms)) == "PENDING"

    for number in range(OTHERS):
        for payee in "ab":
            owe(f"{payee}-{number}", "c", payee, **({} if FAILS else {"settle_from": FAR - 3600 * 10**6}))
    time.sleep(3)
    owe("ring", "a", "b")
    owe("ring", "b", "a")
    began = time.time()
    if until(lambda: c.shows("a", "a", "ring") == "COMMITTED", 60):
        return f"the ring settled after {time.time() - began:.1f} s, beside {OTHERS} other receipts"
    shown = [c.call(party, "instruction", party=party, coordinator=party, trade_id="ring") for party in "ab"]
    assert all(it["state"] == "STATE_PENDING" for it in shown), shown
    raise Broken(f"a ring of two has not settled in 60 s, beside {OTHERS} other receipts")


run(scenario)
