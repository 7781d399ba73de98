#!/usr/bin/env python3
"""docs/integrate/api.md: "a repeat never refills a total, nor does a grant that leaves it out for a while". This is what the fix of 4021 leaves.

A total of 100 is used up. A token that may act but not read runs `mandate grant` without a total, and the total is then put back. The grantee takes another 100.

Cause: that token cannot see the expiry on file, so `grant` (harbourline/src/commands/trading/mandate.rs) gives a new one. With CONTROL=1 it may read too."""
import os
from pathlib import Path

from harness import Broken, Cluster, leg, outcome, run
from tokens import token


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    desks, profile = token(c, act=["bank-a"], read=["bank-a"] if os.environ.get("CONTROL") else []), Path(c.dir, "clients/desk.toml")
    profile.write_text(Path(c.dir, "clients/bank-a.toml").read_text().replace(c.setting("clients/bank-a.toml", "token"), desks))
    grant = ["mandate", "grant", "bank-b", "EUR"]
    c.cli(*grant, "--total-limit", "100", "--for", "1h", "--as", "bank-a")
    c.settle("bank-b", "t1", leg("bank-a", "bank-b", 100))
    c.cli(*grant, "--limit", "50", "--profile", profile)
    c.cli(*grant, "--total-limit", "100", "--as", "bank-a")
    if outcome(c.submit("bank-b", "t2", leg("bank-a", "bank-b", 100))) == "COMMITTED":
        raise Broken("the grantee has taken 200 under a total of 100")
    return "the count was kept"


run(scenario)
