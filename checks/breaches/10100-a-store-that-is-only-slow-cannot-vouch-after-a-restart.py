#!/usr/bin/env python3
"""G2, G14, O28: once all sequencers and the object store are back, the log goes on with no operator, though a member is down.
docs/operate/recovery.md names only a store "that is new, or was away at the end" as one that cannot vouch.

Trigger: the object store takes 250 ms to answer each request. It is never away, no request fails, and no alarm is raised.
One member's node is down. All sequencers are killed, and started again on their own disks.
Cause: `Archive::note_head` (crates/sequencer/src/archive/notes.rs) makes five requests and one more for each replica that has
ever led, one after another. `Audit::noted` (replica/disaster/audit.rs) then waits a second, and the head is taken before the
first request. So the latest note is 2 to 5 s old, and `store_vouches` allows 3 s (NOTE_LAG). The notes never get any newer.
CONTROL=1 leaves the store quick. ROUND_TRIP and SEQUENCERS set the delay and the count.
"""
import glob
import os
import signal
import time

import distant
from harness import Broken, Cluster, leg, outcome, run, until

ROUND_TRIP = 0 if os.environ.get("CONTROL") else float(os.environ.get("ROUND_TRIP", "0.25"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "small-bank": 1}, object_server=True, sequencers=int(os.environ.get("SEQUENCERS", "4")))
    sequencers = [node for node in c.nodes if node.startswith("sequencer")]
    notes = lambda: set(glob.glob(c.dir + "/nodes/objects-0/data/*/archive/heads/*[0-9]"))
    line = distant.line_to_the_store(c)
    c.up()
    c.fund("bank-a", 1000)
    for _ in range(4):  # A rolling restart, as every ledger has had, so that several replicas have led.
        assert until(lambda: any(c.health(node).get("leader") for node in sequencers), 10)
        leader = max(sequencers, key=lambda node: bool(c.health(node).get("leader")))
        c.kill(leader, number=signal.SIGTERM)
        time.sleep(1.5)
        c.up(leader)

    line.there = line.back = ROUND_TRIP / 2
    c.kill("small-bank")
    time.sleep(10)
    c.settle("central-bank", "before", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    alarms = {code for node in c.processes for code in c.health(node).get("alarms") or ()}
    known = notes()
    assert until(lambda: notes() - known, 10), "the store takes no notes"
    time.sleep(2)  # Any moment would do, two times in three.
    c.kill(*sequencers)
    line.there = line.back = 0  # It does not help that the store is quick again.
    c.start(*sequencers)

    if not until(lambda: all(c.health(node)["ready"] for node in sequencers), 40):
        waits = max((c.health(node)["waiting_for"] or "" for node in sequencers), key=len)
        raise Broken(f"40 s after all sequencers are back, nothing is ordered (alarms beforehand: {alarms or None}). They wait for {waits}")
    assert outcome(c.submit("central-bank", "after", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))) == "COMMITTED"
    return "the log went on without the member that is down"


run(scenario)
