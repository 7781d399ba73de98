#!/usr/bin/env python3
"""I3, I31: expired is true, and when one party's instruction expires the others' do too. The earliest of the present deadlines counts.

Trigger: one of three sides cancels, and the coordinator then extends its time by a day. The other two sides expire at the coordinator's old
time, a day before anybody's deadline, while the coordination stays open. No node fails, and the trade could not have settled.

Cause: `pass_on_cancellation` (participant/src/core/instruction/allegements.rs) withdraws the trade with the coordinator's term of that moment.
Nothing replaces a withdrawal, and `expire_allegement` takes its end for the coordinator's expiry, of which the coordinator is not told.

With CONTROL=1 the coordinator extends before the cancellation.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1, "broker": 1}, sequencers=4)
    c.up()
    key, legs, old = {"coordinator": "broker", "trade_id": "t"}, [leg("a", "b", 5), leg("b", "c", 5)], time.time() + 8

    def ask(party, path, **more):
        answer = c.call(party, path, party=party, **key, **more)
        assert "error" not in answer, answer
        return answer.get("state")

    for side in "abc":
        ask(side, "instruct", legs=[it for it in legs if side in (it["sender"], it["receiver"])], settle_by=FAR)
    assert "error" not in c.call("broker", "coordinate", sides=list("abc"), settle_by=int(old * 1e6), **key)
    if CONTROL:
        ask("broker", "amend-instruction", settle_by=FAR)
    ask("a", "cancel-instruction")
    time.sleep(1)
    ask("broker", "amend-instruction", settle_by=FAR)
    time.sleep(old + 4 - time.time())
    states = {party: ask(party, "instruction") for party in ("b", "c", "broker")}
    if "STATE_EXPIRED" in states.values():
        raise Broken(f"a day before every deadline, the states are {states}")
    return "nothing has expired"


run(scenario)
