#!/usr/bin/env python3
"""dates.md: "A release or an extension may be lost with [the log], but its revision is not, so a retry of it gets `ID_CONFLICT`", and "A change
takes effect at most once, and never over one that its caller had not seen". (N48, N49, N184)

Trigger: a payment is instructed on hold, released with an id and `if_revision` 0, and held again. `resume-log` loses all three. The bank
instructs it again, on hold. The job that released it has lost its answer, and repeats the same call. The payment settles.

Cause: the fix of 3602 takes lost revisions again only for what the resumed log has (`restriction` in core/recovery/retractions/repetition.rs
returns None otherwise, and so does `offer_retraction`). What is given again begins at revision 0. The fix of 3604 covers this for grants.

CONTROL=1 keeps the instruction in the resumed log, and loses only the two changes.
"""
import os
import re
import shutil
import signal
import time

from harness import FAR, Broken, Cluster, leg, run, until

CONTROL = bool(os.environ.get("CONTROL"))
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=4)
    c.up()
    key = {"coordinator": "b", "trade_id": "t"}

    def instruct(party, **more):
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], settle_by=FAR, **key, **more)

    def amend(**change):
        return c.call("a", "amend-instruction", party="a", **key, **change)

    instruct("b")
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    if CONTROL:
        instruct("a", hold=True)
    time.sleep(1)
    copy_disks(c)
    instruct("a", hold=True)
    release = {"hold": "HOLD_OFF", "change_id": "r1", "if_revision": 0}
    assert not amend(**release)["hold"]
    assert amend(hold="HOLD_ON", change_id="h1")["hold"]
    time.sleep(1)
    go_on_from_the_copies(c)
    instruct("a", hold=True)
    assert c.call("a", "instruction", party="a", **key)["hold"]
    amend(**release)
    c.fund("a", 100)
    if until(lambda: c.balance("b") == 100, 6):
        raise Broken("one release took effect twice, the second time over a confirmed hold, and the payment settled")
    return "the later hold stands"


run(scenario)
