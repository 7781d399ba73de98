#!/usr/bin/env python3
"""docs/limits.md: while half of the sequencers are away, one that comes back needs the participants "if the store was away for the log's last 3 s".

One twin is down, and the object store is away for 8 s. Meanwhile two of four sequencers die, and one returns on its own disk. The store is back too.
That sequencer must wait, and say why the store will not do. Ordering must go on once the twin is back."""
import time

from harness import Broken, Cluster, run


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
    c.start("bank-a-1")
    if not c.becomes_ready("sequencer-1", 40):
        raise Broken("40 s after every participant's node is back, the replica waits for " + c.health("sequencer-1")["waiting_for"])
    return "the replica waited for the twin, and said so"


run(scenario)
