#!/usr/bin/env python3
"""docs/limits.md: while half of the sequencers are away, one that comes back needs the participants "if the store was away for the log's last 3 s".

One twin is down, and the object store is away for 8 s. Meanwhile two of four sequencers die, and one returns on its own disk. The store is back too.
That sequencer must wait, and say why the store will not do. Ordering must go on once governance has vouched, with the twin
still down. WAY=twin starts the twin instead."""
import os
import re
import time

from harness import Broken, Cluster, leg, run


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 2}, object_server=True, sequencers=4)
    c.up()
    c.fund("bank-a", 1)
    c.kill("bank-a-1", "objects-0")
    time.sleep(6)
    c.kill("sequencer-0", "sequencer-1")
    time.sleep(2)
    c.up("objects-0")
    c.start("sequencer-1")
    if c.becomes_ready("sequencer-1", 10):
        raise Broken("a store that had been away has vouched for half of the sequencers")
    if "the store cannot if it was away" not in (said := c.health("sequencer-1")["waiting_for"]):
        raise Broken("the replica does not say why it waits: " + said)
    if os.environ.get("WAY") == "twin":
        c.start("bank-a-1")
    elif "govern vouch-for-log" not in said:
        raise Broken("no order ends the wait: " + said)
    else:
        [(through, hearing)] = re.findall(r"--through (\d+) --hearing (\d+)", c.cli("govern", "vouch-for-log", check=False))
        c.cli("govern", "vouch-for-log", "--through", through, "--hearing", hearing)
    if not c.becomes_ready("sequencer-1", 40):
        raise Broken("40 s after a witness has vouched, the replica waits for " + c.health("sequencer-1")["waiting_for"])
    assert c.becomes_ready("central-bank", 20) and c.becomes_ready("bank-a", 20)
    time.sleep(3)
    c.settle("central-bank", "after", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    return "the replica waited, said why, and went on once a witness had vouched"


run(scenario)
