#!/usr/bin/env python3
"""docs/integrate/api.md: a grant fails with `ID_CONFLICT` "if its mandate has been changed or revoked after `as_of`". This is what the fix of 3465 leaves.

The nodes run this build, and format 5 is in force. bank-a revokes a mandate that had a total, and later reads an offset. It grants to somebody else, and its
node restarts. A new grant of the first mandate, as of that offset, gets ID_CONFLICT although nothing has touched that mandate since.

Cause: until format 6 the times of revocations are only in memory (`grants_over_unseen` in participant/src/snapshot/submissions/change_log.rs).
Needs $FORMAT_5_HARBOURLINE. CONTROL=1 leaves out the restart."""
import os
import signal
import time

from harness import FAR, Broken, Cluster, run, until
from releases import release

MANDATE = {"grantee": "bank-b", "instruments": ["EUR"], "limit": 5, "total_limit": 50, "expires_at": FAR}


def scenario():
    with release(5):
        c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, "backup_interval_ms = 1000", sequencers=4)
    c.up()

    def change(**body):
        return c.call("bank-a", "set-mandates", grantor="bank-a", **body)

    assert "offset" in change(grant=[MANDATE])
    assert "offset" in change(revoke=[{"grantee": "bank-b"}])
    time.sleep(1)
    seen = c.call("bank-a", "mandates", grantor="bank-a")["offset"]
    other = c.grant("bank-a", "central-bank", "EUR")
    assert until(lambda: c.health("bank-a").get("backed_up", 0) >= other, 30)
    if not os.environ.get("CONTROL"):
        c.kill("bank-a", number=signal.SIGTERM)
        c.up("bank-a")
    if error := change(grant=[dict(MANDATE, limit=6)], as_of=seen).get("error"):
        assert error["code"] == "ID_CONFLICT", error
        raise Broken(f"the mandate has not changed since `as_of`, and its grant got ID_CONFLICT: {error['message']}")
    return "it was granted"


run(scenario)
