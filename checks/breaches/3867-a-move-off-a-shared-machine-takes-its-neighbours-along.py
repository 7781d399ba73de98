#!/usr/bin/env python3
"""governance.md: after `move-sequencer`, "copy the files that it names over that replica's bundle, and `run` it there".

sequencer-3 shares its machine with a participant and the mediators, and is moved away alone. The new machine starts second copies of
those, and so needs their keys.

Cause: `moved` in crates/cluster/src/governance/moving.rs changes a replica's addresses, and not its machine."""
from estate import Estate
from harness import *


def scenario() -> str:
    e = Estate(["m0", "m1", "m2", "edge"])
    [step] = e.move(3, 100)["to_copy"]
    e.copy("estate/machines/edge", "new")
    e.copy(step["bundle"], "new")
    e.start("new")
    assert e.becomes_ready()
    if others := {log.parent.name for log in e.root.glob("new/data/nodes/*/node.log")} - {"sequencer-3"}:
        raise Broken("the new machine also starts " + ", ".join(sorted(others)))
    return "the new machine runs the sequencer alone"


run(scenario)
