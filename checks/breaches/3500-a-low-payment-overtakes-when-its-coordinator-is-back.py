#!/usr/bin/env python3
"""N52, I44 (docs/integrate/dates.md, Priorities): funds go to normal before low, and within a priority to the oldest.

Trigger: bank-a owes bank-b two matched payments of 100, which bank-b coordinates. The older one is normal, and the
newer one is low and has the earlier deadline, hours away. bank-a is paid 100 while bank-b's node is paused for 3 s.
When that node is back, the low payment takes the cash. With SAME=1 both are normal, and the newer one takes it.
Cause: every turn whose coordinator is silent is forgone (`next_turn` in participant/src/scheduler.rs), which empties
the waitlist into `Awaited::Return` (scheduler/deferred.rs). That queue is ordered by deadline and id. Its cases join
the waitlist again one at a time, and `next_look` gives each its turn before the next has joined.
CONTROL=1 leaves out the pause.
"""
import os
import signal
import time

from harness import FAR, Broken, Cluster, leg, outcome, run, until


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    second = "PRIORITY_NORMAL" if os.environ.get("SAME") else "PRIORITY_LOW"
    for id, priority, settle_by in ("first", "PRIORITY_NORMAL", FAR), ("second", second, FAR - 3600 * 10**6):
        terms = {"coordinator": "bank-b", "trade_id": id, "settle_by": settle_by}
        for party in "bank-a", "bank-b":
            answer = c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], priority=priority, **terms)
            assert outcome(answer) == "PENDING", answer
        assert outcome(c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)) == "PENDING"
        time.sleep(1)

    def states():
        return [c.call("bank-a", "instruction", party="bank-a", coordinator="bank-b", trade_id=id)["state"] for id in ("first", "second")]

    assert until(lambda: states() == ["STATE_PENDING"] * 2, 30), states()
    time.sleep(3)
    paused = [] if os.environ.get("CONTROL") else ["bank-b"]
    c.send_signal(signal.SIGSTOP, *paused)
    time.sleep(2)
    c.fund("bank-a", 100)
    time.sleep(1)
    c.send_signal(signal.SIGCONT, *paused)
    assert until(lambda: "STATE_SETTLED" in states(), 30), states()
    if states()[0] != "STATE_SETTLED":
        raise Broken(f"the newer payment, with {second}, took the cash, and the older normal one still waits")
    return "the older normal payment took the cash"


run(scenario)
