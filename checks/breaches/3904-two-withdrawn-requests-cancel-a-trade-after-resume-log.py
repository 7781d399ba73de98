#!/usr/bin/env python3
"""offers.md: cancelling a matched offer "takes both sides", and a request can be withdrawn.

Trigger: the seller asks to cancel a matched trade, and withdraws that. Later the buyer does the same. The two requests never stand at once.
`resume-log` loses all four changes, and the trade is then cancelled for good, which it was at no offset of either history.

Cause: each node makes its party's request again, although the lost history withdrew it (`offer_retraction` in
participant/src/snapshot/submissions/offers.rs). A hold would be as safe, and could be lifted.

CONTROL=1 leaves out the buyer's request.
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
    time.sleep(1)
    copy_disks(c)
    for party in "a" if CONTROL else "ab":
        assert ask(party, "cancel-offer")["cancel_requested"]
        assert not ask(party, "amend-offer", withdraw_cancellation=True)["cancel_requested"]
        time.sleep(1)
    assert all(ask(party, "offer")["state"] == "STATE_PENDING" for party in "ab")
    go_on_from_the_copies(c)
    if until(lambda: ask("a", "offer")["state"] == "STATE_CANCELLED", 3):
        raise Broken("the trade is cancelled, although its sides never agreed to that")
    return "the trade stands"


run(scenario)
