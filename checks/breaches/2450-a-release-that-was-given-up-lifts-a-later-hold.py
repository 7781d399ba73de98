#!/usr/bin/env python3
"""docs/integrate/dates.md, of `if_revision`: "Give it if a call that you have given up on must not take effect after a later one", and
"Once a hold has succeeded, nothing settles until it is lifted."

A funded payment is on hold. bank-a releases it with `if_revision`, at a replica whose link to the sequencers stalls for four seconds. The call fails with
`UNAVAILABLE`. bank-a gives it up and changes its mind. Since it cannot know whether the release has gone out, it puts the hold on at the twin, and is told
that the hold is in force. The link then recovers, the release is logged, and the payment settles. No call was in progress at that time.

The cause: an amendment that is already met is answered after a read barrier and logs nothing (`amend` in participant/src/snapshot/submissions/amend.rs).
So the hold leaves the revision as it was, and the older release still names the current one.
With CONTROL=1 the hold also changes the priority, which makes it count as a revision."""

from harness import *
from uplink import Uplink


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    c.fund("bank-a", 100)
    terms = {"coordinator": "bank-a", "trade_id": "t1"}
    for party in "bank-a", "bank-b":
        answer = c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, hold=party == "bank-a", **terms)
        assert "error" not in answer, answer
    assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **terms)
    status = c.call("bank-a", "instruction", party="bank-a", **terms)
    assert status["hold"], status

    uplink.flows.clear()
    link = c.connect("bank-a")
    c.send(link, "bank-a", "amend-instruction", dict(party="bank-a", hold="HOLD_OFF", if_revision=status["revision"], **terms))
    failed = json.load(link.getresponse())
    link.close()
    assert "error" in failed, failed
    more = {"priority": "PRIORITY_LOW"} if os.environ.get("CONTROL") else {}
    held = c.call("bank-a", "amend-instruction", 1, party="bank-a", hold="HOLD_ON", **more, **terms)
    assert held.get("hold"), held
    time.sleep(0.5)
    uplink.flows.set()

    if until(lambda: c.shows("bank-b", "bank-a", "t1") == "COMMITTED", 12):
        raise Broken("a release with `if_revision` failed with {}, a hold then succeeded, and the payment settled all the same".format(failed["error"]["code"]))
    return "the later hold stands"


run(scenario)
