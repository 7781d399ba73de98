#!/usr/bin/env python3
"""docs/limits.md: after most sequencers have stopped, "they wait for one that does not come back, since it may have the only copy of a commit".

Every node dies at once, and all come back with their disks but for one sequencer. The others must order nothing, and name the command that retires it.
After that command, trades must go on."""
import time

from harness import Broken, run
from sites import Payments, cluster, waits


def scenario() -> str:
    c = cluster()
    payments = Payments(c)
    time.sleep(3)
    c.kill(*c.nodes)
    time.sleep(2)
    c.start(*[node for node in c.nodes if node != "sequencer-2"])
    if payments.flow_within(10):
        raise Broken("the log has gone on without a sequencer that may have had the only copy of a commit")
    if "govern retire-sequencer sequencer-2" not in waits(c):
        raise Broken("the sequencers name no way on, and wait for " + waits(c))
    c.cli("govern", "retire-sequencer", "sequencer-2")
    payments.must_flow_within(30, "the absent sequencer was retired")
    return "the sequencers waited, and went on once the absent one was retired"


run(scenario)
