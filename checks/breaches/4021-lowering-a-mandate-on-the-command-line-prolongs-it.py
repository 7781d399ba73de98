#!/usr/bin/env python3
"""docs/integrate/api.md: "`mandate grant` keeps the expiry unless you give `--for`", and "a repeat never refills a total, nor does a grant that
leaves it out for a while" (the fix of 2309).

A grantor gives a total of 100 for an hour, which is used. It lowers the limit without naming the total, and then puts the total back, both times
without `--for`. The mandate now lasts for a day, and the grantee takes another 100. The command does not say that the total can be used again.

Cause: `grant` in crates/harbourline/src/commands/trading/mandate.rs looks for the expiry on file only if both the old and the new mandate have a total.
CONTROL=1 names the total in each grant."""
import os

from harness import Broken, Cluster, leg, outcome, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)

    def grant(*terms):
        c.cli("mandate", "grant", "bank-b", "EUR", *terms, "--as", "bank-a")
        return int(c.call("bank-a", "mandates", grantor="bank-a", grantee="bank-b")["mandates"][0]["expires_at"])

    first = grant("--total-limit", "100", "--for", "1h")
    c.settle("bank-b", "t1", leg("bank-a", "bank-b", 100))
    grant("--limit", "50", *(["--total-limit", "100"] if CONTROL else []))
    last = grant("--total-limit", "100")
    again = outcome(c.submit("bank-b", "t2", leg("bank-a", "bank-b", 100)))
    if last != first or again == "COMMITTED":
        raise Broken(f"the expiry moved by {(last - first) / 3600e6:.0f} hours, and a second 100 under a total of 100 is {again}")
    return "the expiry and the count were kept"


run(scenario)
