#!/usr/bin/env python3
"""governance.md, Moving a sequencer: "Copy `machines/OLD/cluster.toml` over the old bundle, which then no longer runs the replica."

A machine has a sequencer's name, as one has that a move has made. sequencer-1 leaves it for another host and an empty disk, and the old
bundle gets its `cluster.toml`. At its next start the old machine runs sequencer-1 all the same, at the old address. That process can take the
seat back, as it did in one run of four, and the moved replica then ends with SEQUENCER_REPLACED.

Cause: `former_neighbours` in crates/cluster/src/processes/service.rs starts every node whose folder is still on the disk, if the machine
has any sequencer's name. That includes a replica which was moved away on purpose.

With CONTROL=1 the machine has another name."""
from estate import Estate
from harness import *

OLD = "m0" if os.environ.get("CONTROL") else "sequencer-0"


def scenario() -> str:
    e = Estate([OLD, OLD, "m1", "m1", "m2", "m2"])
    [step] = e.move(1, 100)["to_copy"]
    shutil.copytree(e.root / OLD / "bundle/nodes/sequencer-1", e.root / "new/bundle/nodes/sequencer-1")
    e.copy(step["bundle"], "new")
    shutil.copy(e.root / "estate/machines" / OLD / "cluster.toml", e.root / OLD / "bundle")
    e.start("new")
    assert e.becomes_ready()
    e.stop(OLD)
    log = e.root / OLD / "data/nodes/sequencer-1/node.log"
    log.unlink()
    e.start(OLD)
    time.sleep(15)
    if log.exists():
        is_replaced = "SEQUENCER_REPLACED" in (e.root / "new/data/nodes/sequencer-1/node.log").read_text()
        said = " ".join(e.cli("status").stdout.split("┘")[-1].split())
        raise Broken(f"the old machine started sequencer-1 again. The moved one ended with SEQUENCER_REPLACED: {is_replaced}. {said}")
    assert e.becomes_ready()
    return "the old machine no longer runs the replica"


run(scenario)
