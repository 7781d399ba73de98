#!/usr/bin/env python3
"""docs/integrate/api.md: a grant fails if its mandate was "revoked after `as_of`", and the libraries "give the start of their call". This is what the fix of 2012 leaves.

The Python client's grant is delayed on its way to a node of format 5. A revocation is confirmed meanwhile. The grant then arrives, and the grantee takes the cash.

Cause: that release has no `as_of`, so the library leaves it out there. Needs $FORMAT_5_HARBOURLINE. CONTROL=1 has a ledger of this build."""
import os
import sys

from harness import FAR, Broken, Cluster, leg, outcome, run
from releases import release


def scenario():
    sys.path.insert(0, "clients/python")
    import http.client

    from harbourline import Client, Problem

    with release(6 if os.environ.get("CONTROL") else 5):
        c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
        c.up()
    c.fund("bank-a", 100)
    grantor = Client.from_profile(c.dir + "/clients/bank-a.toml")
    grantor.grant("bank-b", ["EUR"], limit=200, total_limit=200, until=FAR)
    send, revoked = http.client.HTTPConnection.request, []

    def delayed(link, method, path, *rest, **more):
        if path == "/v1/set-mandates":
            http.client.HTTPConnection.request = send
            revoked.append(c.call("bank-a", "set-mandates", grantor="bank-a", revoke=[{"grantee": "bank-b"}])["offset"])
        send(link, method, path, *rest, **more)

    http.client.HTTPConnection.request = delayed
    try:
        grantor.grant("bank-b", ["EUR"], limit=100, total_limit=100, until=FAR)
    except Problem as problem:
        assert problem.code == "ID_CONFLICT", problem
    assert revoked, "the grant was not delayed"
    if outcome(c.submit("bank-b", "t", leg("bank-a", "bank-b", 100))) == "COMMITTED":
        raise Broken("a grant that began before a confirmed revocation undid it, and the grantee took 100")
    return "the revocation stands"


run(scenario)
