#!/usr/bin/env python3
"""docs/operate/recovery.md, The sequencer: with half of the replicas away, ordering halts until "a majority is back". One on an empty disk
waits longer only if the half "went away together".

One sequencer of four is lost with its disk, and trades settle without it for ten seconds. A second then dies. The first is replaced, so three
of four run, and two of them have never stopped. Nothing settles until the second is back, replaced or retired too. Format 5 goes on.

Cause: `objection_to_bare_quorum` (crates/sequencer/src/consensus/rollback/quorum.rs) asks that the log has gone on without each absent
replica. It never can without the last one to go, however long before that the starter had been left behind.

With CONTROL=1 the first comes back on its own disk."""
import os
import time

from harness import Broken, Cluster, run


def scenario() -> str:
    c = Cluster({"central-bank": 1}, sequencers=4)
    c.up()
    c.kill("sequencer-0")
    c.traffic(10, legs=1)
    assert c.balance("central-bank") > 0
    c.kill("sequencer-1")
    time.sleep(2)
    if os.environ.get("CONTROL") != "1":
        c.wipe("sequencer-0")
    c.start("sequencer-0")
    if not c.becomes_ready("sequencer-0", 25):
        raise Broken(f"a majority is back, and sequencer-0 waits for {c.health('sequencer-0')['waiting_for']}")
    return "ordering went on once a majority was back"


run(scenario)
