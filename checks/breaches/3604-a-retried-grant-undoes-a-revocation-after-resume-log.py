#!/usr/bin/env python3
"""docs/integrate/api.md, Retrying: "A grant never undoes a change that its caller had not seen".

A bank grants a mandate, with an id, an expiry and `as_of`, and then revokes it, which is confirmed. The sequencers go on from disks that have neither change.
The job that granted it has lost its answer, and repeats the same call. The grantee must get nothing. With CONTROL=1 the log is not lost."""
from disaster import copy_disks, go_on_from_the_copies, untold
from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    seen = c.call("bank-a", "mandates", grantor="bank-a")["offset"]
    time.sleep(1)
    copy_disks(c)
    mandate = {"grantee": "bank-b", "instruments": ["EUR"], "limit": 100, "expires_at": FAR}
    grant = {"grantor": "bank-a", "grant": [mandate], "change_id": "g1", "expires_at": int((time.time() + 600) * 1e6), "as_of": seen}
    assert "error" not in c.call("bank-a", "set-mandates", **grant)
    assert "error" not in c.call("bank-a", "set-mandates", grantor="bank-a", revoke=[{"grantee": "bank-b"}], change_id="r1")
    time.sleep(1)
    if not CONTROL:
        go_on_from_the_copies(c)
    with untold(c):
        c.call("bank-a", "set-mandates", **grant)
    taken = outcome(c.submit("bank-b", "take", leg("bank-a", "bank-b", 100)))
    if taken == "COMMITTED":
        raise Broken("one grant took effect twice, the second time over a confirmed revocation, and the grantee took the cash")
    assert taken == "ABORTED NO_MANDATE", taken
    return "the revocation stands"


run(scenario)
