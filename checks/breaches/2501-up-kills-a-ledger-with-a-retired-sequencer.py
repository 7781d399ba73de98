#!/usr/bin/env python3
"""recovery.md, "Retiring a sequencer": "the others can restart in turn, but not together. To allow that, retire it", and the command says "The
others restart without it." README: `down` and `up` stop and start a cluster. runbook.md: "To restart one node, end the process ... and so does
the next `harbourline up`."

With one of four sequencers retired, `up` starts every node, and the ledger settles trades. But `up` goes on waiting for the retired one, which
is never ready. When its patience ends (three minutes by default) it kills every node that it started, with SIGKILL. So the whole ledger stops
again while it is in use, and no `up` can start it. `reinstate-sequencer` does not help then, since it needs the replicas to run.

Cause: `up` in crates/cluster/src/processes/detached.rs waits for all nodes, and on any error drops its `Supervisor`, whose `Drop` kills them all.

CONTROL=1 leaves out the retirement."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.cli("up")
    c.fund("bank-a", 100)
    if not os.environ.get("CONTROL"):
        c.cli("govern", "retire-sequencer", "sequencer-3")
    c.cli("down")
    said = []
    up = threading.Thread(target=lambda: said.append(c.cli("up", "--wait-seconds", "25", check=False)))
    up.start()
    others = [node for node in c.nodes if node != "sequencer-3"]
    assert until(lambda: all(c.health(node)["ready"] for node in others), 20)
    c.settle("central-bank", "meanwhile", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    up.join()
    if not until(lambda: all(c.health(node)["ready"] for node in others), 5):
        left = sum(c.health(node)["ready"] for node in others)
        raise Broken(f"the ledger was settling trades, and then `up` ended it: {left} of {len(others)} nodes are left. {said[0].splitlines()[0][:130]}")
    return "the ledger runs on after `up`"


run(scenario)
