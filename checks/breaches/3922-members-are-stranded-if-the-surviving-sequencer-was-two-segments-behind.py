#!/usr/bin/env python3
"""recovery.md, The way on: afterwards every member serves again, with all that came before the offset that `resume-log` names (L10, U3).
"If the log is lost with the store, a participant ... uses an earlier state of its own store."

This is 3643 with one change: the surviving sequencer had been down for three segments, which is a minute and a half by default. The other
three lose their disks, and the object store is lost. `resume-log` names the survivor's end, with no warning. Every participant, though its disk
is whole, sets its store aside and waits for good with BACKUP_DAMAGED. All holdings since the founding are out of reach, and nothing undoes it.

Cause: `advance` in crates/participant-node/src/earlier_stores.rs drops a state once the archive has reached the next. But the states are for
the case in which that archive is lost, and the log then ends where the surviving disk does. Both lie beyond that, so `open_store` deletes them.

CONTROL=1 has the survivor miss only the last trade."""
import os

from harness import run
from lost_store import pruned_ledger, resume_on_a_new_store


def scenario():
    c = pruned_ledger()
    c.kill("sequencer-3")
    if not os.environ.get("CONTROL"):
        c.traffic(7, legs=1, pause=0.3)
    return resume_on_a_new_store(c)


run(scenario)
