#!/usr/bin/env python3
"""ledger.proto: "A failed call changes nothing, unless its code is `UNAVAILABLE` or `INTERNAL`".

bank-a has twins. It coordinates a trade with an expiry an hour ahead while bank-b is down, and the call fails with `NODE_SILENT`. bank-b comes back and both sides instruct.
bank-a coordinates again, now with 20 s, and gets `ID_CONFLICT`, which says that the failed call's time stands. Nothing stands, and nothing settles.

The cause: the call logged its expiry for the twin before it asked whether the sides' nodes were heard, and the row stayed
when it was then refused. With CONTROL=1 bank-a has one replica."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1 if os.environ.get("CONTROL") else 2, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    terms = {"coordinator": "bank-a", "trade_id": "t1"}

    def coordinate(seconds):
        link = c.connect("bank-a")
        c.send(link, "bank-a", "coordinate", dict(sides=["bank-a", "bank-b"], expires_at=int(time.time() + seconds) * 10**6, wait=True, **terms))
        return json.load(link.getresponse())

    assert outcome(c.call("bank-a", "coordinate", sides=["bank-b"], coordinator="bank-a", trade_id="probe", settle_by=FAR)) == "PENDING"
    c.kill("bank-b")
    assert until(lambda: "KIND_NODE" in str(c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id="probe")), 30)
    first = outcome(coordinate(3600))
    assert first == "error NODE_SILENT", first
    c.up("bank-b")
    for party in "bank-a", "bank-b":
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], **terms)
    while (again := coordinate(20)).get("error", {}).get("retryable"):
        time.sleep(0.5)
    if outcome(again) != "COMMITTED":
        raise Broken("after a call that failed with NODE_SILENT, the next got {}: {}".format(outcome(again), again.get("error", {}).get("message")))
    return "the failed call has left nothing behind"


run(scenario)
