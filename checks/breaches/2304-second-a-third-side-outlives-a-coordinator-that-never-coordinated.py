#!/usr/bin/env python3
"""docs/integrate/instructions.md: "The earliest of the sides' and the coordinator's times counts, and the others' instructions then expire too".

As 2304, but b makes no late call. Its own instruction has expired, so the trade can never settle, and c waits on. With CONTROL=1 b coordinates in time.

Cause: `announce_expiry` (crates/participant/src/core/instruction/shared_expiry.rs) tells only the parties that the expired instruction names."""
from desk import CONTROL, must, soon
from harness import FAR, Broken, Cluster, leg, run, until


def scenario() -> str:
    c = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1}, sequencers=4)
    c.up()
    name = {"coordinator": "b", "trade_id": "t"}

    def state(party: str) -> str:
        return c.call(party, "instruction", party=party, **name)["state"]

    must(c, "c", "instruct", party="c", legs=[leg("a", "c", 5)], settle_by=FAR, **name)
    must(c, "b", "instruct", party="b", legs=[leg("a", "b", 5)], settle_by=soon(3), **name)
    if CONTROL:
        must(c, "b", "coordinate", sides=["a", "b", "c"], settle_by=FAR, **name)
    assert until(lambda: state("b") == "STATE_EXPIRED", 20)
    if not until(lambda: state("c") == "STATE_EXPIRED", 25):
        raise Broken("25 s after the coordinator's instruction has expired, c's is " + state("c"))
    return "c's instruction expired with the coordinator's"


run(scenario)
