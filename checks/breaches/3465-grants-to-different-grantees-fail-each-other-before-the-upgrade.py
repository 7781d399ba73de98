#!/usr/bin/env python3
"""docs/integrate/api.md: a grant fails with `ID_CONFLICT` "if its mandate has been changed or revoked after `as_of`". A program of the last release keeps working. (N9, E1)

Nothing fails. The nodes run the new release, and `govern upgrade` is still to come. bank-a once gave three grantees mandates with a total, and revoked them long ago.
It now grants to all three at once, as a client of format 5 does. Two get `ID_CONFLICT`, "has been changed or revoked meanwhile", which is untrue and not retryable.

The cause: until format 6, `grants_over_unseen` (participant/src/snapshot/submissions/change_log.rs) takes the budget that any revocation has ever left, together
with any recent change of the grantor's, for a recent revocation. Needs a build of format 5 in $FORMAT_5_HARBOURLINE. With CONTROL=1 the nodes stay on that build."""
from concurrent.futures import ThreadPoolExecutor

import harness
from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    new, harness.BINARY = harness.BINARY, os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = harness.BINARY if CONTROL else new
    c.up()
    grantees, together = ["central-bank", "registrar", "bank-b"], threading.Barrier(3)

    def grant(grantee):
        link, mandate = c.connect("bank-a"), {"grantee": grantee, "instruments": ["EUR"], "limit": 5, "total_limit": 50, "expires_at": FAR}
        together.wait()
        c.send(link, "bank-a", "set-mandates", {"grantor": "bank-a", "grant": [mandate]})
        return json.load(link.getresponse()).get("error", {}).get("code", "granted")

    for _ in range(4):
        with ThreadPoolExecutor(3) as pool:
            answers = list(pool.map(grant, grantees))
        if "ID_CONFLICT" in answers:
            raise Broken(f"three grants to three grantees got {answers}")
        assert "offset" in c.call("bank-a", "set-mandates", grantor="bank-a", revoke=[{"grantee": it} for it in grantees])
        time.sleep(2)
    return "all were granted"


run(scenario)
