#!/usr/bin/env python3
"""docs/integrate/api.md: "a repeat never refills a total, nor does a grant that leaves it out for a while". This is what the fix of 4021 leaves.

A grantor gives a total of 100 for an hour, which is used. It lowers the limit without naming the total, runs that same command again, and then puts
the total back, never with `--for`. The last command says that what was used stays used. The mandate now lasts a day, and the grantee takes another 100.

Cause: `grant` in crates/harbourline/src/commands/trading/mandate.rs keeps the expiry only if the old or the new terms have a total. At the repeat neither
has, although the node still keeps the count. CONTROL=1 leaves the repeat out."""
import os

from harness import Broken, Cluster, leg, outcome, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)

    def grant(*terms):
        return c.cli("mandate", "grant", "bank-b", "EUR", *terms, "--as", "bank-a")

    grant("--total-limit", "100", "--for", "1h")
    c.settle("bank-b", "t1", leg("bank-a", "bank-b", 100))
    for _ in range(1 if CONTROL else 2):
        grant("--limit", "50")
    said = grant("--total-limit", "100")
    if outcome(c.submit("bank-b", "t2", leg("bank-a", "bank-b", 100))) == "COMMITTED":
        raise Broken("a second 100 has gone under a total of 100, after: " + " ".join(said.split()))
    return "the count was kept"


run(scenario)
