#!/usr/bin/env python3
"""docs/limits.md: a change of governance that the object store has missed is lost with the log only "if no governor has its copy and
every node that had read it is away".

While the object store is away, governance suspends a party. The sequencers' disks are lost, and so is the governor's copy. The log is
resumed once the change's signature has lapsed. The members had read the change and are running, yet the party can trade again.

Cause: a member kept only the registry that results, and `resume-log` took copies only from a governor's folder.

In the second run every reader is away, and the command says that nothing came back. Once they are back, nothing may settle until the
change has been repeated."""
import re
import shutil
import time

from disaster import SEQUENCERS, all_ready
from harness import Broken, Cluster, leg, outcome, run, until


def payment_after_the_loss(are_readers_away: bool) -> tuple[str, str]:
    c = Cluster({"central-bank": 1, "bank-a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-a", 1000)
    c.grant("central-bank", "bank-a", "EUR")
    time.sleep(3)
    c.kill("objects-0")
    c.cli("govern", "suspend", "--party", "bank-a")
    assert "SUSPENDED" in outcome(c.submit("bank-a", "before", leg("bank-a", "central-bank", 1000)))
    readers = [it for it in c.nodes if it not in SEQUENCERS and it != "objects-0"]
    c.kill(*SEQUENCERS, *readers)
    c.wipe(*SEQUENCERS)
    shutil.rmtree(c.dir + "/governance/changes")
    c.up("objects-0")
    c.start(*SEQUENCERS, *([] if are_readers_away else readers))
    time.sleep(0 if are_readers_away else 32)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 30)
    named = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert named
    said = c.cli("govern", "resume-log", "--lost-after", named.group(1))
    c.start(*(readers if are_readers_away else []))
    if are_readers_away:
        members = ("bank-a", "central-bank")
        assert until(lambda: (all_ready(c) or True) and all("LOG_ABANDONED" in c.log(it) and c.health(it)["ready"] for it in members), 60)
        c.grant_again("central-bank")
        if outcome(c.submit("bank-a", "meanwhile", leg("bank-a", "central-bank", 1))) == "COMMITTED":
            raise Broken("the suspended party trades, although the mediators have its suspension")
        c.cli("govern", "suspend", "--party", "bank-a")
    assert until(lambda: all_ready(c) and all("LOG_ABANDONED" in c.log(it) for it in ("bank-a", "central-bank")) and all_ready(c), 60)
    time.sleep(2)
    paid = outcome(c.submit("bank-a", "after", leg("bank-a", "central-bank", 1000)))
    c.kill(*c.nodes)
    return paid, said


def scenario() -> str:
    paid, said = payment_after_the_loss(are_readers_away=False)
    if "SUSPENDED" not in paid:
        raise Broken(f"the suspended party's payment is {paid}. resume-log said: {said}")
    assert "has got 1 of its changes back" in said, said
    paid, said = payment_after_the_loss(are_readers_away=True)
    assert "SUSPENDED" in paid and "No later change to the registry" in said, (paid, said)
    return "the members handed the change back, and while they were all away nothing settled without it"


run(scenario)
