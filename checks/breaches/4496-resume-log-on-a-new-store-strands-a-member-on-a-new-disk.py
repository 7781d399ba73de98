#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: afterwards every member serves again.

A sequencer stops. A member's disk is then replaced, and restored from its backup. The other sequencers lose their disks, and the object store is lost.
After `resume-log` that member has no earlier store, and must rewind its own.

With CONTROL=1 the member only restarts."""
import os

from harness import run
from lost_store import pruned_ledger, resume_on_a_new_store


def scenario():
    c = pruned_ledger()
    c.kill("sequencer-3")
    c.traffic(7, legs=1, pause=0.3)
    c.kill("bank-a")
    if not os.environ.get("CONTROL"):
        c.wipe("bank-a")
    c.up("bank-a")
    return resume_on_a_new_store(c)


run(scenario)
