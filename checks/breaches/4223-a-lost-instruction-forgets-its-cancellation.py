#!/usr/bin/env python3
"""recovery.md, The way on: "Revocations, cancellations and holds survive." instructions.md: a call under an id that its party has cancelled
gets CANCELLED (I34).

An instruction and its confirmed cancellation are both lost with the log. A repeat of the same `Instruct` is then taken, and the payment
settles. Had the party only put it on hold, the repeat would be on hold, and so would that of a cancelled offer.

Cause: the fix of 3903 enters only amendments in the resumed log. `Consent::Instruction` is owed nothing if that log lacks the instruction
(crates/participant/src/core/recovery/retractions/repetition.rs), so the node drops it.

With CONTROL=1 the instruction is from before the loss."""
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

    def instruct(party):
        return c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], settle_by=FAR, **key)

    assert "error" not in instruct("b")
    assert "error" not in c.call("b", "coordinate", sides=["a", "b"], settle_by=FAR, **key)
    if CONTROL:
        instruct("a")
    time.sleep(1)
    copy_disks(c)
    assert "error" not in instruct("a")
    assert c.call("a", "cancel-instruction", party="a", **key)["state"] == "STATE_CANCELLED"
    time.sleep(1)
    go_on_from_the_copies(c)
    instruct("a")
    c.fund("a", 100)
    if until(lambda: c.balance("b") == 100, 6):
        raise Broken("a repeat of an instruction whose cancellation had been confirmed was taken, and the payment settled")
    return "the cancellation stands"


run(scenario)
