#!/usr/bin/env python3
"""docs/operate/recovery.md, Retiring a sequencer: once one is retired, the others can restart together without it. (F10, G14)

A ledger of three runs `govern add-sequencers`. The new machine is late, so before restarting the old replicas the operator retires it.
The command exits with 0, and says "sequencer-3 is retired. The others restart without it." No replica has taken the order. They
restart, and ordering halts for want of sequencer-3.

Cause: replicas that still count three cannot take the order (`can_set_retired`), and answer `Retired(None)`. `set_retired` in
crates/cluster/src/governance/orders.rs counts any `Retired(_)` as done, even one which says that nobody is retired.

With CONTROL=1 the order is given after the restart."""
from harness import *

OLD = [f"sequencer-{n}" for n in range(3)]


def scenario():
    c = Cluster({"central-bank": 1}, sequencers=3)
    c.up()
    with open(c.root + "/more.toml", "w") as file:
        file.write(f'[[sequencer]]\naddress = "{c.ip}:9003"\nhealth = "{c.ip}:9013"\n')
    c.cli("govern", "add-sequencers", c.root + "/more.toml")
    if os.environ.get("CONTROL") == "1":
        c.kill(*OLD)
        c.start(*OLD)
    said = c.cli("govern", "retire-sequencer", "sequencer-3", check=False).strip()
    if "error[" in said:
        return "the order was turned away: " + said.splitlines()[0]
    c.kill(*OLD)
    c.start(*OLD)
    if not all(c.becomes_ready(node, 30) for node in OLD):
        raise Broken("the command said {!r}, and sequencer-0 now waits for {}".format(said, c.health("sequencer-0")["waiting_for"]))
    return "the others restarted without the retired replica"


run(scenario)
