#!/usr/bin/env python3
"""A low payment takes the cash of a matched, due, high instruction whose attempt times out.

Promise (I43, N54, U1): dates.md: "A high instruction collects the funds instead. No lower or later one takes what it needs while it
is matched, due, within its hours, and neither held nor suspended."

Trigger: a has 100, and a high payment of 100 to b. b's node is paused for 3 s, just as the attempt begins. During that attempt a
instructs a low payment of 100 to d. The high attempt times out, the low one commits, and the high one is left short for good.

Cause: `enter` (participant/src/core/instruction/life_cycle.rs) saves an instruction in flight with `Assessment::of`, which has no
high needs. So `would_starve_high` (controls.rs) finds nothing kept, and the low attempt queues behind the high one's reservation.
When that is given up, `review` (core/trade/reserve.rs) approves the waiter without asking about priorities again.

CONTROL=1 has the same pause, and instructs the low payment just after the timeout.
"""
import os
import signal
import time

from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1, "d": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)

    def send(party, path, id, /, **more):
        answer = c.call(party, path, coordinator="a", trade_id=id, settle_by=FAR, **more)
        assert "error" not in answer, answer

    def status(id):
        return c.call("a", "instruction", party="a", coordinator="a", trade_id=id)

    high, low = [leg("a", "b", 100)], [leg("a", "d", 100)]
    send("a", "instruct", "high", party="a", legs=high, priority="PRIORITY_HIGH")
    send("b", "instruct", "high", party="b", legs=high)
    send("d", "instruct", "low", party="d", legs=low)
    send("a", "coordinate", "low", sides=["a", "d"])
    assert until(lambda: status("high")["state"] == "STATE_PENDING", 10)
    c.send_signal(signal.SIGSTOP, "b")
    send("a", "coordinate", "high", sides=["a", "b"])
    assert until(lambda: status("high")["attempts"], 2)
    began = int(status("high")["attempts"][0]["requested_at"])
    assert until(lambda: int(c.call("a", "offset")["now"]) > began + (2_400_000 if CONTROL else 1_300_000), 5)
    send("a", "instruct", "low", party="a", legs=low, priority="PRIORITY_LOW")
    time.sleep(1.5)
    c.send_signal(signal.SIGCONT, "b")
    assert until(lambda: c.balance("a") == 0, 30)
    time.sleep(3)
    if status("low")["state"] == "STATE_SETTLED":
        raise Broken("the low payment settled, and the high one waits for {}".format([it["kind"] for it in status("high")["waiting_for"]]))
    return "the high payment got the cash"


run(scenario)
