#!/usr/bin/env python3
"""docs/integrate/dates.md: each change "takes a revision, even a hold on what is held already, so a release that you have given up cannot follow it".
This is what the fixes of 3463 and 3600 leave.

The nodes run this build, and format 5 is in force. A payment is on hold at revision 1. Its release stalls at one replica, fails and is given up. A hold at the
twin, with `if_revision` 0 and no `change_id`, succeeds. The link recovers, and the payment settles.

Cause: `Revising::next` (participant/src/commands/revising.rs) takes that hold for a retry, as the store of format 5 does not say whose the last change was.
Needs $FORMAT_5_HARBOURLINE. CONTROL=1 runs `govern upgrade` first."""
import os
import time

from harness import Broken, Cluster, run
from payment import HeldPayment
from releases import release
from uplink import Uplink


def scenario():
    with release(5):
        c = Cluster({"central-bank": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    uplink = Uplink(c, "bank-a")
    c.up()
    if os.environ.get("CONTROL"):
        c.cli("govern", "upgrade")
    payment = HeldPayment(c)
    time.sleep(1)
    uplink.flows.clear()
    assert payment.amend_once(hold="HOLD_OFF", if_revision=1, change_id="release")["error"]["code"] == "UNAVAILABLE"
    held = payment.amend(hold="HOLD_ON", if_revision=0)
    uplink.flows.set()
    if held.get("hold") and payment.settles():
        raise Broken(f"a hold was confirmed at revision {held['revision']}, and the payment settled by a release that had been given up before it")
    return "no confirmed hold was lifted"


run(scenario)
