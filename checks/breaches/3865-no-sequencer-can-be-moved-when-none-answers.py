#!/usr/bin/env python3
"""governance.md: "If the log is halted, the command first changes only files."

All four sequencers' machines are gone with their addresses, and their disks are at hand. No replica can be given a new address.

Cause: `relocate_missing_sequencer` in crates/cluster/src/governance/moving.rs knows a halt only from a replica that answers."""
from estate import Estate
from harness import *


def scenario() -> str:
    machines = ["m0", "m1", "m2", "m3"]
    e = Estate(machines)
    e.stop(*machines, "edge")
    for n, machine in enumerate(machines):
        if "bundle" not in (answer := e.move(n, 100 + n)):
            raise Broken(f"the move of sequencer-{n} says {answer}")
        e.copy(answer["bundle"], machine)
        e.start(machine)
    listed = json.dumps([f"{e.net}.{100 + n}:{17000 + n}" for n in range(4)])
    for file in e.root.glob("edge/bundle/nodes/*/node.toml"):
        file.write_text(re.sub(r"(?m)^sequencers = \[[^]]*]", "sequencers = " + listed, file.read_text()))
    e.start("edge")
    if not e.becomes_ready():
        raise Broken("the ledger does not come back: " + " ".join(e.cli("status").stdout.split()))
    for n in range(4):
        answer = e.move(n, 100 + n)
        assert "offset" in answer, answer
    return "all four run at new addresses, which have been announced"


run(scenario)
