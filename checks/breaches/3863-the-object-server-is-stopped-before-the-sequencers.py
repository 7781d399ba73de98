#!/usr/bin/env python3
"""recovery.md: the object store vouches for a restart if its notes "reach to within 3 s of the log's end".

`down` stops the object server together with the members, and the sequencers only once the last member has ended, which may take 15 s.

Cause: `down` in crates/cluster/src/processes/detached.rs counts all but the sequencers as members."""
from harness import *


def scenario() -> str:
    c = Cluster({"central-bank": 1}, object_server=True, sequencers=4)
    c.cli("up")
    c.cli("down")
    told = {node: re.findall(r"(?m)^(\S+) .*: stopping$", c.log(node))[0] for node in c.nodes}
    order = sorted(told, key=lambda node: told[node])
    if not order[-1].startswith("objects"):
        raise Broken("the nodes were stopped in the order " + ", ".join(order))
    return "the object server was stopped last"


run(scenario)
