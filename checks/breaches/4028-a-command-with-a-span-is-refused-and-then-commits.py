#!/usr/bin/env python3
"""CHANGELOG.md: "A refusal at an expiry that a library or the command line chose is final". README.md and docs/integrate/api.md: one id has one outcome (C2, C3).

`coordinate --expires-in 2s` is REFUSED, as no side has instructed. The sides then instruct, and the very same command commits. This is 2463 with a span.

Cause: `Deadline::hand_in` in crates/harbourline/src/calls/order.rs reckons a new expiry at each run in either case, but closes the id only if no span was given.
CONTROL=1 leaves the span out."""
import os

from harness import FAR, Broken, Cluster, leg, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    words = ["coordinate", "--id", "t1", "bank-a", "bank-b", "--as", "central-bank", *([] if CONTROL else ["--expires-in", "2s"])]
    first = c.cli(*words, check=False)
    assert "EXPIRED" in first, first
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, coordinator="central-bank", trade_id="t1", legs=[leg("bank-a", "bank-b", 100)], expires_at=FAR)
    c.cli(*words, check=False)
    if c.shows("central-bank", "central-bank", "t1") == "COMMITTED":
        raise Broken("the same command committed, after it had said: " + " ".join(first.split()))
    return "the refusal was final"


run(scenario)
