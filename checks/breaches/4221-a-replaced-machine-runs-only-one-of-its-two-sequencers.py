#!/usr/bin/env python3
"""governance.md: after `move-sequencer`, "copy the files that it names over that replica's bundle, and `run` it there". A replica that leaves
a shared host "gets the machine at its new host".

Six sequencers are on three machines. One machine is lost, and its replacement has another address. Both of its replicas are moved there,
one at a time, and each update is copied over the bundle that `--json` names as `machine`. The second update stops the first replica for
good, and its command gives no warning. Before the fix of 3867 both ran.

Cause: `machine_at` in crates/cluster/src/governance/moving.rs gives the first replica a new machine. The second is then
alone on the old one, and keeps that although a machine is known at its new host. So its `cluster.toml` has the first replica elsewhere.

With CONTROL=1 both commands have `--machine m0`."""
from estate import Estate
from harness import *


def scenario() -> str:
    e = Estate(["m0", "m0", "m1", "m1", "m2", "m2"])
    e.stop("m0")
    shutil.rmtree(e.root / "m0/data")
    for replica in 0, 1:
        option = ["--machine", "m0"] if os.environ.get("CONTROL") else []
        answer = e.govern("move-sequencer", f"sequencer-{replica}", f"{e.net}.100:{17000 + replica}", *option)
        [step] = answer["to_copy"]
        assert step["machine"] == "m0", step
        e.stop(*e.runs.keys() & {"m0"})
        e.copy(step["bundle"], "m0")
        e.start("m0")
        time.sleep(5)
    if not e.becomes_ready():
        nodes = json.loads(e.cli("status", "--json").stdout)["nodes"]
        assert [n for n, node in enumerate(nodes) if not node["health"]] == [0], nodes
        raise Broken(f"the new machine runs sequencer-1, but not sequencer-0. The second command's warning: {answer.get('warning')}")
    return "the new machine runs both of its sequencers"


run(scenario)
