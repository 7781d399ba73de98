#!/usr/bin/env python3
"""An `Instruct` that was answered COMMITTED gets ID_CONFLICT when it is repeated after the trade has left the node's history.

Promise (N23, N31, O3): a repeat with the same id and terms is safe for ever. api.md: "An old id keeps its outcome", and only "other
terms under it are still an `ID_CONFLICT`". instructions.md: one without a settle-by time "gets that trade's outcome, unless it
committed with other legs."

Trigger: no fault. a pays b under a mandate. b instructs the same leg under that id, and is told COMMITTED. Once the history has
passed, the same call gets ID_CONFLICT.

Cause: `standing_of_instruction` (participant/src/snapshot/submissions/dedup.rs) compares with the update's legs, which are pruned.
The id's record has no hash of a side's legs, and an instruction that came second is never filed.

CONTROL=1 keeps a week of history.
"""
import os

from harness import Broken, Cluster, leg, outcome, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "" if CONTROL else "history_seconds = 5", sequencers=4)
    c.up()
    c.fund("a", 100)
    c.grant("b", "a", "EUR")
    c.balance("b", at_least=c.settle("a", "t", leg("a", "b", 100)))

    def instruct():
        return outcome(c.call("b", "instruct", party="b", coordinator="a", trade_id="t", legs=[leg("a", "b", 100)], wait=True))

    assert instruct() == "COMMITTED"
    if until(lambda: instruct() != "COMMITTED", 25):
        raise Broken("the same call got COMMITTED, and later " + instruct())
    return "the repeat still gets COMMITTED"


run(scenario)
