#!/usr/bin/env python3
"""monitor.md: `status` "exits with 0 if all is well, with 1 if something needs an operator, and with 3 if no trade can settle" (M3).
deploy.md: "Any other operator runs `status` on its bundle".

A sequencer's machine is lost, the replica is moved as governance.md says, and every folder that the command names is copied. On every other
machine `status` then says NODE_DOWN for good. Once the moved replica leads, it says NO_LEADER and "No trade can settle", while all is well.

Cause: `enact_move` in crates/cluster/src/governance/moving.rs writes an update for the moved replica alone, and `status` goes by the
bundle's `cluster.toml`, not by the registry. `update-bundle` keeps the old replicas' addresses, and the bundles under `machines/` must never
be copied again.

With CONTROL=1 the machine is replaced at its old address."""
from estate import Estate
from harness import *


def scenario() -> str:
    e = Estate(["m0", "m1", "m2", "m3"])
    e.stop("m0")
    shutil.rmtree(e.root / "m0/data")
    if not os.environ.get("CONTROL"):
        [step] = e.move(0, 100)["to_copy"]
        e.copy(step["bundle"], "m0")
    e.start("m0")
    for _ in range(20):
        assert e.becomes_ready()
        nodes = json.loads(e.cli("status", "--json").stdout)["nodes"]
        leaders = [f"m{n}" for n, node in enumerate(nodes[:4]) if (node["health"] or {}).get("leader")]
        if leaders == ["m0"]:
            break
        e.stop(*leaders)
        time.sleep(2)
        e.start(*leaders)
    else:
        raise AssertionError("the moved replica never led")
    if not until(lambda: e.cli("status", "--dir", "m2/bundle").returncode == 0, 30):
        assert e.becomes_ready()
        said = e.cli("status", "--dir", "m2/bundle")
        raise Broken(f"all is well, but on another machine `status` exits with {said.returncode}: " + " ".join(said.stdout.split("┘")[-1].split()))
    return "`status` on a bundle says that all is well"


run(scenario)
