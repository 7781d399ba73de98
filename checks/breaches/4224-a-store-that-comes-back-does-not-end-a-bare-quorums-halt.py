#!/usr/bin/env python3
"""Ordering goes on once a majority of the sequencers is back with whole disks, and the object store answers.

One twin is down, and the object store is away for 8 s. Meanwhile two of four sequencers die, and one returns on its own disk. The store is
back too, but ordering stays halted. Nothing is lost.

Cause: `corroborate` in crates/sequencer/src/replica/disaster/corroboration.rs asks `store_vouches`, which needs a note within 3 s of the
log's end. Nobody writes one without a leader.

With CONTROL=1 the store stays up."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2}, object_server=True, sequencers=4)
    c.up()
    c.fund("bank-a", 1)
    store = [] if os.environ.get("CONTROL") else ["objects-0"]
    c.kill("bank-a-1", *store)
    time.sleep(6)
    c.kill("sequencer-0", "sequencer-1")
    time.sleep(2)
    c.up(*store)
    c.start("sequencer-1")
    if not c.becomes_ready("sequencer-1", 40):
        raise Broken("40 s after the store and three of four are back, the replica waits for " + c.health("sequencer-1")["waiting_for"])
    return "ordering goes on"


run(scenario)
