#!/usr/bin/env python3
"""recovery.md: "a participant can always be rebuilt from its newest backup and the log".

Two processes of one member run with the same `backup.replica`, as after the chart is scaled, or while a replaced machine still runs.
Each deletes parts and catalogs that the other has stored or promised, and the other then finds its backup damaged.

Cause: `tidy` in crates/backup/src/retention.rs takes all in the replica's folder for its own. CONTROL=1 leaves each its own number."""
from harness import *

TWINS = "central-bank", "central-bank-1"


def scenario() -> str:
    c = Cluster({"central-bank": 2}, "backup_interval_ms = 20", sequencers=4)
    if not os.environ.get("CONTROL"):
        with open(c.dir + "/nodes/central-bank-1/node.toml", "r+") as file:
            text, count = re.subn(r"(?m)^replica = 1$", "replica = 0", file.read())
            assert count == 1, text
            file.seek(0)
            file.write(text)
    c.up()

    def damage() -> list[str]:
        return [line for node in TWINS for line in c.log(node).splitlines() if "BACKUP_DAMAGED" in line]

    c.traffic(30, stop=damage)
    if damage():
        raise Broken(damage()[0])
    at = c.settle("central-bank", "last", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))
    assert until(lambda: any(c.health(node)["backed_up"] >= at for node in TWINS), 30)
    return "neither found a backup damaged, and backups went on"


run(scenario)
