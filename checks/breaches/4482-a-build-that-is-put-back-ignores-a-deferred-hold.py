#!/usr/bin/env python3
"""docs/operate/recovery.md: "Revocations, cancellations and holds survive". This is what the fix of 2355 leaves.

A payment is instructed under format 4, and put on hold after `govern upgrade`. `resume-log` loses both the upgrade and the hold. Before the upgrade is
repeated, the payer's operator goes back to the release of format 5, in spite of HOLDS_DEFERRED. The cash arrives, and the payment settles.

Cause: format 4 has no holds, so the hold is a row that only this build knows (participant/src/core/recovery/deferrals.rs).
Needs $OLD_HARBOURLINE and $FORMAT_5_HARBOURLINE. CONTROL=1 restarts the node on this build."""
import os
import shutil
import signal
import time

from disaster import SEQUENCERS, copy_disks, go_on_from_the_copies
from harness import FAR, Broken, Cluster, leg, outcome, run, until
from releases import release


def scenario():
    SEQUENCERS.pop()  # Format 4 has three or five.
    with release(4):
        c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, object_server=True)
    c.up()
    key = {"coordinator": "bank-b", "trade_id": "t"}
    for party in "bank-a", "bank-b":
        assert outcome(c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **key)) == "PENDING"
    assert outcome(c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **key)) == "PENDING"
    time.sleep(2)
    copy_disks(c)
    c.kill("objects-0")
    c.cli("govern", "upgrade")
    assert c.call("bank-a", "amend-instruction", party="bank-a", hold="HOLD_ON", **key)["hold"]
    time.sleep(2)
    shutil.rmtree(c.dir + "/governance/changes")
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    c.up("objects-0")
    go_on_from_the_copies(c)
    assert until(lambda: "HOLDS_DEFERRED" in c.health("bank-a").get("alarms", ()), 20), c.health("bank-a")
    c.kill("bank-a", number=signal.SIGTERM)
    with release(6 if os.environ.get("CONTROL") else 5):
        c.up("bank-a")
    c.fund("bank-a", 100)
    if until(lambda: c.balance("bank-b") == 100, 15):
        raise Broken("nobody released the payment, and it has settled")
    return "the hold stands"


run(scenario)
