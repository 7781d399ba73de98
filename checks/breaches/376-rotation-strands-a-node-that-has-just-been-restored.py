#!/usr/bin/env python3
"""docs/recovery.md: a participant needs only "its `keys` folder, the object store, and the sequencer" to come
back "from anything". A node is restored, serves, and stops before its next backup. Its keys are rotated as a routine
while its disk is whole. If it then loses that disk, it waits with BACKUP_UNVOUCHED until an operator edits its node.toml.

It holds if the node comes back by itself. With CONTROL=1 the node is only restarted at first, and not restored.
This case is fixed."""
from harness import *

SETTINGS = "backup_interval_ms = 5000\n[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\narchive_ms = 1000"


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS)
    c.up()
    c.fund("bank-a", 1000)
    c.traffic(14)
    c.settle("central-bank", "more", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    c.traffic(12)
    assert os.listdir(c.dir + "/objects/archive/pruned"), "the log was not pruned"
    c.kill("bank-a")
    if os.environ.get("CONTROL") != "1":
        c.wipe("bank-a")
    c.up("bank-a")
    assert c.balance("bank-a") == 1001
    c.kill("bank-a")
    with open(c.root + "/bank-a.keys", "w") as file:
        file.write(subprocess.run([BINARY, "new-keys", c.dir + "/nodes/bank-a/node.toml"], capture_output=True, text=True, check=True).stdout)
    c.cli("govern", "rotate-keys", "bank-a", "--to", c.root + "/bank-a.keys")
    c.wipe("bank-a")
    c.start("bank-a")
    if not c.becomes_ready("bank-a", 20):
        said = lambda: c.health("bank-a")["waiting_for"] or ""
        assert until(lambda: "BACKUP_UNVOUCHED" in c.log("bank-a"), 20), said()
        raise Broken("20 s after it lost its disk, bank-a still passes over its own backup as BACKUP_UNVOUCHED")
    assert c.balance("bank-a") == 1001
    return "bank-a came back by itself"


run(scenario)
