#!/usr/bin/env python3
"""An instruction whose counterparty's has expired is never told so, if it is extended in its last second or so.

Promise (docs/integrate/instructions.md, Waiting): "The earliest of the sides' and the coordinator's times counts, and the others'
instructions then expire too, even those that are given later."

What happens: b's instruction has expired, so its id is closed. a then instructs with 1.4 s left, and extends that to a day before
it passes. a's instruction stays UNMATCHED, "waiting for b to instruct", for the whole day, although b never can.

Cause: `answer_latecomer` in crates/participant/src/core/instruction/shared_expiry.rs strikes a from UNANSWERED at its first
allegement. `owe_expiry` then sends nothing, since a "will see the end" within SOON anyway. So the one answer is used up unsent, and
the allegement that comes with the extension gets none.

CONTROL=1 gives a 3 s at first.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    key = {"coordinator": "b", "trade_id": "t"}
    state = lambda party: cluster.call(party, "instruction", party=party, **key)["state"]

    def instruct(party, seconds):
        by = int(cluster.call(party, "offset")["now"]) + int(seconds * 10**6)
        assert outcome(cluster.call(party, "instruct", party=party, legs=[leg("a", "b", 5)], settle_by=by, **key)) == "PENDING"

    instruct("b", 2)
    assert until(lambda: state("b") == "STATE_EXPIRED", 20)
    instruct("a", 3 if os.environ.get("CONTROL") else 1.4)
    time.sleep(0.8)
    cluster.call("a", "amend-instruction", party="a", settle_by=FAR, **key)
    if not until(lambda: state("a") == "STATE_EXPIRED", 25):
        raise Broken("25 s after b's instruction expired, a's is still {}".format(state("a")))
    return "a's instruction expired too"


run(scenario)
