#!/usr/bin/env python3
"""docs/operate/sites.md, While a site is away: "if the site will be away for long, replace its sequencers elsewhere, one at a time,
and keep the old machines off". deploy.md, Replacing a machine: "For a new address, move it." (F23, G3, G13)

Six sequencers lose one site, and trades go on. `govern move-sequencer sequencer-4 NEW` then fails with NOT_READY because sequencer-5
is not ready, and `govern move-sequencer sequencer-5 NEW` because sequencer-4 is not. Neither can be retired either, since that needs
an answer from the other. The error says that trying again can help, but it never does. So the ledger stays on a bare majority, where
any further fault stops it, for as long as the site is away.

Cause: `check_others_are_ready` in crates/cluster/src/governance/moving.rs demands that every other replica is ready, which was right
for three. `relocate_missing_sequencer` is the only way round it, and applies only while the log is halted.

With CONTROL=1 only sequencer-4 is lost."""
from harness import *

LOST = ["sequencer-4"] if os.environ.get("CONTROL") == "1" else ["sequencer-4", "sequencer-5"]


def scenario():
    c = Cluster({"central-bank": 1}, sequencers=6)
    issue = lambda: outcome(c.submit("central-bank", f"t-{random.getrandbits(64):x}", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE")))
    c.up()
    assert issue() == "COMMITTED"
    c.kill(*LOST)
    c.wipe(*LOST)
    assert until(lambda: issue() == "COMMITTED", 30), "trades did not go on without the site"
    assert all(c.becomes_ready(node, 30) for node in c.processes)
    for port, node in enumerate(LOST, 9004):
        for attempt in range(3):
            said = c.cli("govern", "move-sequencer", node, f"{c.ip}:{port}", check=False)
            if "error[" not in said:
                break
            time.sleep(2)
        else:
            raise Broken("trades go on without {}, but {} cannot be moved elsewhere: {}".format(" and ".join(LOST), node, said.splitlines()[0]))
        if not c.becomes_ready(node, 60):
            raise Broken("{} was moved, and waits for {}".format(node, c.health(node)["waiting_for"]))
    assert until(lambda: issue() == "COMMITTED", 30)
    return "the lost sequencers were moved elsewhere, one at a time"


run(scenario)
