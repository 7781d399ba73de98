#!/usr/bin/env python3
"""recovery.md: "Ordering goes on while a minority is down". runbook.md, NO_MEDIATOR: "Start any mediator".

Three of four sequencers are moved, and no member's file is updated. The fourth is down, and the mediators' machine restarts. The log has a leader, but no
mediator finds it, so no trade settles. Six sequencers are in the same state once two sites have been replaced.

Cause: a mediator kept nothing on disk, and a move updates no member's file.

With CONTROL=1 only two are moved."""
from estate import Estate
from harness import *


def scenario() -> str:
    e = Estate(["m0", "m1", "m2", "m3"])
    for n in range(2 if os.environ.get("CONTROL") else 3):
        [step] = e.move(n, 100 + n)["to_copy"]
        e.stop(f"m{n}")
        e.copy(step["bundle"], f"m{n}")
        e.start(f"m{n}")
        assert e.becomes_ready()
    e.stop("m3", "edge")
    e.start("edge")
    time.sleep(10)
    if not until(lambda: e.cli("status").returncode == 1, 40):
        raise Broken("with one sequencer down: " + " ".join(e.cli("status").stdout.split("┘")[-1].split()))
    return "trades settle without the fourth sequencer"


run(scenario)
