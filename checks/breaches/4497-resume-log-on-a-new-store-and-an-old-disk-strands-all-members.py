#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: afterwards every member serves again.

All sequencers' disks are lost with the object store, and one sequencer has a copy of its disk from some segments ago. After `resume-log` the members
have no earlier store from then, and must rewind their own.

With CONTROL=1 that sequencer has been down since the copy was made."""
import os
import shutil

from harness import run
from lost_store import pruned_ledger, resume_on_a_new_store


def scenario():
    c = pruned_ledger()
    data = c.dir + "/nodes/sequencer-3/data"
    c.kill("sequencer-3")
    shutil.copytree(data, c.root + "/copy")
    if not os.environ.get("CONTROL"):
        c.up("sequencer-3")
    c.traffic(20, legs=1, pause=0.3)
    c.kill(*c.processes.keys() & {"sequencer-3"})
    c.wipe("sequencer-3")
    os.rename(c.root + "/copy", data)
    return resume_on_a_new_store(c)


run(scenario)
