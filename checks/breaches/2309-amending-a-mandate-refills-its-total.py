#!/usr/bin/env python3
"""A mandate's total limit is refilled by grants that all have the same expiry, and the grantee takes twice the total.

Promise (docs/integrate/api.md, Mandates): "With the same `expires_at` it keeps what has been used, so a repeat never refills a
total. Another expiry or a revocation starts the count at zero." ledger.proto: "repeating or amending a grant never refills it."

What happens: a lets b take 100 EUR in all, and b takes them. a amends the limit for one trade and leaves `total_limit` out, sees
the slip, and grants the first terms again. The expiry never changes. `used` is now 0, and b takes another 100.

Cause: `file_mandates` in crates/participant/src/core/trade/mandates.rs makes a fresh budget whenever the replaced mandate had no
total, although the expiry is the same and the row with what was used is still there.

CONTROL=1 keeps `total_limit` in the amendment.
"""
from harness import *


def scenario():
    cluster = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    cluster.up()
    cluster.fund("a", 1000)
    take = lambda id: outcome(cluster.submit("b", id, leg("a", "b", 100)))

    def grant(**limits):
        mandate = dict(grantee="b", instruments=["EUR"], expires_at=FAR, **limits)
        assert "error" not in cluster.call("a", "set-mandates", grantor="a", grant=[mandate])

    grant(limit=100, total_limit=100)
    assert [take("first"), take("second")] == ["COMMITTED", "ABORTED NO_MANDATE"]
    grant(limit=50, total_limit=100 if os.environ.get("CONTROL") else 0)
    grant(limit=100, total_limit=100)
    if take("third") == "COMMITTED":
        raise Broken("b has taken 200 EUR under a total of 100, with no revocation and no other expiry")
    return "what had been used was kept"


run(scenario)
