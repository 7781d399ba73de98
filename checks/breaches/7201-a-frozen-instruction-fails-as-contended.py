#!/usr/bin/env python3
"""docs/integrate/errors.md: `CONTENDED` says that undecided trades had reserved the holdings.

Two sides instruct without a settle-by time, and `resume-log` freezes both. The coordinator is the first to act on the ticket. No other trade
is undecided, so it must not be told `CONTENDED`. With CONTROL=1 the sides give their instructions again first."""
import os
import time

from disaster import copy_disks, go_on_from_the_copies
from harness import Broken, Cluster, leg, outcome, run


def scenario() -> str:
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=4)
    c.up()
    c.fund("a", 100)
    trade = {"coordinator": "central-bank", "trade_id": "t"}
    expiry = c.now("a") + 600 * 10**6

    def instruct() -> None:
        for party in "ab":
            assert outcome(c.call(party, "instruct", party=party, legs=[leg("a", "b", 1)], expires_at=expiry, **trade)) == "PENDING"

    instruct()
    time.sleep(1)
    copy_disks(c)
    c.grant("b", "a", "EUR")
    go_on_from_the_copies(c)
    if os.environ.get("CONTROL"):
        instruct()
    told = outcome(c.call("central-bank", "coordinate", sides=["a", "b"], expires_at=c.now("a") + 10 * 10**6, wait=True, **trade))
    assert not told.startswith("error"), told
    if "CONTENDED" in told:
        raise Broken(f"the coordinator is told {told}, although the sides are frozen and nothing contends")
    return "the coordinator is told " + told


run(scenario)
