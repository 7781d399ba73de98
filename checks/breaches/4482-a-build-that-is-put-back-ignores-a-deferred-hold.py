#!/usr/bin/env python3
"""docs/operate/recovery.md: after `resume-log` the log goes on in format 7, "so nodes of an earlier release stop there".

A payment is instructed under format 6, and put on hold. `resume-log` loses the hold. The payer's node still runs the release of
format 6, which knows of no freeze. The cash arrives, and the payment must not settle. Needs $FORMAT_6_HARBOURLINE."""
import os
import signal
import time

import harness
from disaster import copy_disks, go_on_from_the_copies
from harness import FAR, Broken, Cluster, leg, outcome, run, until


def scenario() -> str:
    this_build, harness.BINARY = harness.BINARY, os.path.abspath(os.environ["FORMAT_6_HARBOURLINE"])
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    key = {"coordinator": "bank-b", "trade_id": "t"}

    def instruct(party: str) -> None:
        assert outcome(c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **key)) == "PENDING"

    instruct("bank-a")
    instruct("bank-b")
    assert outcome(c.call("bank-b", "coordinate", sides=["bank-a", "bank-b"], settle_by=FAR, **key)) == "PENDING"
    time.sleep(2)
    copy_disks(c)
    assert c.call("bank-a", "amend-instruction", party="bank-a", hold="HOLD_ON", **key)["hold"]

    harness.BINARY = this_build
    c.nodes.remove("bank-a")
    others = [node for node in c.nodes if not node.startswith("sequencer")]
    c.kill(*others, number=signal.SIGTERM)
    c.start(*others)
    go_on_from_the_copies(c)
    instruct("bank-b")
    if not until(lambda: "VERSION_MISMATCH" in c.health("bank-a").get("alarms", ()), 30) or c.becomes_ready("bank-a", 5):
        raise Broken(f"the earlier release has not stopped: {c.health('bank-a')}")
    c.kill("bank-a", number=signal.SIGTERM)
    c.up("bank-a")
    c.fund("bank-a", 100)
    if until(lambda: c.balance("bank-b") == 100, 15):
        raise Broken("nobody gave the payment again, and it has settled")
    return "the earlier release stopped, and the payment is frozen"


run(scenario)
