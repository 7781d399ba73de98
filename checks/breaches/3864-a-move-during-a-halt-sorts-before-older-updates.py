#!/usr/bin/env python3
"""governance.md: "Copy those in the order of their offsets."

A sequencer is moved, and later moved again while the log is halted. Its third machine gets the bundle from the safe, and both updates
in the order of their offsets. That gives it the second machine's address, which a real machine would lack.

Cause: `relocate_missing_sequencer` in crates/cluster/src/governance/moving.rs always writes `updates/0`."""
import socket

from estate import Estate
from harness import *


def scenario() -> str:
    e = Estate(["m0", "m1", "m2", "m3"])

    def run_on(machine: str) -> None:
        e.copy("estate/machines/m0", machine)
        for update in sorted(e.root.glob("estate/updates/*/sequencer-0"), key=lambda it: int(it.parent.name)):
            e.copy(str(update), machine)
        e.start(machine)

    assert "error" not in e.move(0, 100)
    e.stop("m0")
    run_on("second")
    assert e.becomes_ready()
    e.stop("second", "m1", "m2", "m3")
    e.start("m1", "m2", "m3")
    assert until(lambda: "bundle" in e.move(0, 101), 60)
    run_on("third")

    def listens() -> bool:
        with socket.socket() as probe:
            return probe.connect_ex((f"{e.net}.101", 17000)) == 0

    if not until(listens, 30):
        raise Broken(f"with the updates {sorted(os.listdir(e.root / 'estate/updates'))}, the sequencer is not at its last address")
    assert e.becomes_ready()
    return "the later move counted"


run(scenario)
