#!/usr/bin/env python3
"""offers.md: `withdraw_cancellation` leaves the offer on hold only "if it was held before the request or has been changed since".

Trigger: a request to cancel is kept by `resume-log`, and its withdrawal is lost. The party withdraws again. That succeeds, and leaves a hold
that nobody asked for, so the funded trade does not settle. The build before the fix of 3602 settles it.

Cause: the empty amendment that takes the lost revision again counts as a change after the request (`is_held_only_to_cancel` in
participant/src/snapshot/submissions/change_log.rs). The fix of 3601 rests on that, so a lost hold cannot be told from a lost release.

With CONTROL=1 nothing is withdrawn before the log is lost.
"""
import os
import re
import shutil
import signal
import time

from harness import FAR, Broken, Cluster, run, until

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
    c = Cluster({"registrar": 1, "a": 1, "b": 1}, "[retention]\nsegment_ms = 600000", sequencers=4)
    c.up()

    def ask(party, path, **more):
        answer = c.call(party, path, party=party, reference="R", **more)
        assert "error" not in answer, answer
        return answer

    terms = {"instrument": "XS1", "quantity": 100, "settle_by": FAR}
    ask("a", "make-offer", counterparty="b", direction="DIRECTION_DELIVER", **terms)
    ask("b", "make-offer", counterparty="a", direction="DIRECTION_RECEIVE", **terms)
    assert until(lambda: all(ask(party, "offer")["state"] == "STATE_PENDING" for party in "ab"), 20)
    assert ask("a", "cancel-offer")["cancel_requested"]
    time.sleep(1)
    copy_disks(c)
    c.fund("a", 1, "XS1", "registrar")
    if not CONTROL:
        assert not ask("a", "amend-offer", withdraw_cancellation=True)["hold"]
    time.sleep(1)
    go_on_from_the_copies(c)
    assert ask("a", "offer")["cancel_requested"]
    assert not ask("a", "amend-offer", withdraw_cancellation=True)["cancel_requested"]
    c.fund("a", 100, "XS1", "registrar")
    if not until(lambda: c.balance("b", "XS1") == 100, 5):
        assert ask("a", "offer")["hold"]
        raise Broken("the request is withdrawn, and the offer stays on a hold that nobody asked for")
    return "the trade settled"


run(scenario)
