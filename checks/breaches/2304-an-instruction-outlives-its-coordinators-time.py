#!/usr/bin/env python3
"""An instruction goes on waiting for a counterparty that was REFUSED, although the coordinator's time is over and the id is dead.

Promise (docs/integrate/instructions.md, Waiting): "The earliest of the sides' and the coordinator's times counts, and the others'
instructions then expire too, even those that are given later."

What happens: a pays b and c in one trade, which b coordinates. c instructs with a day's time. b instructs with 3 s, and its
Coordinate, like a's Instruct, comes after that time and is answered REFUSED. b's id is closed for ever, so nothing can settle.
c's instruction still shows as unmatched, "waiting for a to instruct", and GetTrade as PENDING, until its own time ends.

Cause: `expect_latecomers` and `announce_expiry` in crates/participant/src/core/instruction/shared_expiry.rs tell only the parties
that the expired instruction names. A coordinator's own instruction does not name a side with which it shares no leg, although its
node holds that side's allegement. The late calls, which name c, put nothing in the log (`SubmitCommand::go_on` in
commands/submit.rs logs a refusal only for a default expiry).

CONTROL=1 has b coordinate in time.
This case is fixed.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1}, sequencers=4)
    cluster.up()
    key, to_b, to_c = {"coordinator": "b", "trade_id": "t"}, leg("a", "b", 5), leg("a", "c", 5)
    status = lambda party: cluster.call(party, "instruction", party=party, **key)
    cluster.call("c", "instruct", party="c", legs=[to_c], settle_by=FAR, **key)
    soon = int(cluster.call("b", "offset")["now"]) + 3 * 10**6
    coordinate = lambda: outcome(cluster.call("b", "coordinate", sides=["a", "b", "c"], settle_by=soon, **key))
    assert outcome(cluster.call("b", "instruct", party="b", legs=[to_b], settle_by=soon, **key)) == "PENDING"
    if os.environ.get("CONTROL"):
        assert coordinate() == "PENDING"
    assert until(lambda: status("b")["state"] == "STATE_EXPIRED", 20)
    assert coordinate().startswith("REFUSED")
    assert outcome(cluster.call("a", "instruct", party="a", legs=[to_b, to_c], settle_by=soon, **key)).startswith("REFUSED")
    if not until(lambda: status("c")["state"] == "STATE_EXPIRED", 25):
        shown = status("c")
        raise Broken("25 s after the coordinator's time, c's instruction is {}, waiting for {}".format(shown["state"], [it["text"] for it in shown["waiting_for"]]))
    return "c's instruction expired with the coordinator's time"


run(scenario)
