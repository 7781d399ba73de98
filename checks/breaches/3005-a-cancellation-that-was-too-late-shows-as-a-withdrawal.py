#!/usr/bin/env python3
"""A cancellation fails with TOO_LATE, yet the counterparty is shown for good that the instruction was withdrawn, of a trade that settled.

Promise (N21, I24): ledger.proto: "A failed call changes nothing". instructions.md: an allegement "goes when the instruction settles".

Trigger: the issuer's node is paused for under a second while an attempt is in flight, and the payer cancels meanwhile.

Cause: `on_cancellation` (participant/src/core/instruction/life_cycle.rs) files the withdrawal at once, and `forget_allegement`
(allegements.rs) keeps a withdrawal after the commit, until the instruction's own deadline.

CONTROL=1 cancels after the commit, which gets TOO_LATE as well.
"""
import os
import signal
import threading
import time

from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)
    key = {"coordinator": "b", "trade_id": "t"}

    def status(party):
        return c.call(party, "instruction", party=party, **key)

    for party in "ab":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], settle_by=FAR, **key)
    assert until(lambda: status("b")["allegements"], 10)
    c.send_signal(signal.SIGSTOP, "central-bank")
    threading.Timer(0.9, c.send_signal, (signal.SIGCONT, "central-bank")).start()
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    assert until(lambda: status("a")["state"] == ("STATE_SETTLED" if CONTROL else "STATE_IN_FLIGHT"), 10)
    assert c.call("a", "cancel-instruction", party="a", **key)["error"]["code"] == "TOO_LATE"
    time.sleep(3)
    shown = status("b")
    assert shown["state"] == "STATE_SETTLED"
    if any(it["withdrawn"] for it in shown["allegements"]):
        raise Broken("the cancellation got TOO_LATE and the trade settled, but b is shown that a has withdrawn")
    return "the failed cancellation left no trace"


run(scenario)
