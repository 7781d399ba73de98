#!/usr/bin/env python3
"""docs/integrate/instructions.md: "If one of more than two sides cancels, the coordinator's node withdraws the trade from the rest".

As 9804, but the cancellation and the coordination are made under format 6, and the ledger is then upgraded. CONTROL=1 coordinates first.
It needs FORMAT_6_HARBOURLINE.

Cause: a coordination that was filed under format 6 is not looked at again."""
import signal

from desk import CONTROL, must
from harness import FAR, Broken, Cluster, leg, run, until
from releases import release

NAME, SIDES = {"coordinator": "b", "trade_id": "chain"}, ["a", "b", "c"]


def scenario() -> str:
    def state(party: str) -> str:
        return c.call(party, "instruction", party=party, **NAME)["state"]

    with release(6):
        c = Cluster({"central-bank": 1, "a": 1, "b": 1, "c": 1}, sequencers=4)
        c.up()
        first, second = leg("a", "b", 500), leg("b", "c", 5)
        for party, legs in zip(SIDES, ([first], [first, second], [second]), strict=True):
            must(c, party, "instruct", party=party, legs=legs, sides=SIDES, settle_by=FAR, **NAME)
        assert until(lambda: state("a") == state("c") == "STATE_PENDING", 10)
        if CONTROL:
            must(c, "b", "coordinate", sides=SIDES, settle_by=FAR, **NAME)
        must(c, "c", "cancel-instruction", party="c", **NAME)
        assert until(lambda: state("b") == "STATE_UNMATCHED", 10)
        must(c, "b", "coordinate", sides=SIDES, settle_by=FAR, **NAME)
        c.kill(*list(c.processes), number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")
    if not until(lambda: state("a") != "STATE_PENDING", 30):
        raise Broken("30 s after the upgrade, a still sees the cancelled trade as matched and pending")
    return "a sees the trade as " + state("a")


run(scenario)
