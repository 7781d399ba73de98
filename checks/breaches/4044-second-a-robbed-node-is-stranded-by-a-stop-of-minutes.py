#!/usr/bin/env python3
"""docs/limits.md: a robbed node that is stopped until the rotation catches up by the log, while the archive still has that.

As the first script of 4044, but `retention.archive_ms` has its default, and the real node is stopped for 100 s. With CONTROL=1 the copy is never started.

Cause: the archive was pruned a minute behind whatever backups the thief's copy reported."""
import os
import re
import shutil
import signal
import subprocess
import time

from harness import BINARY, Broken, Cluster, leg, run

NODE = "central-bank"


def scenario():
    c = Cluster({NODE: 1, "bank-a": 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000\nlocal_bytes = 50000")
    c.up()
    c.fund("bank-a", 1000)
    time.sleep(5)
    real, copy = c.dir + "/nodes/bank-a", c.dir + "/nodes/copy"
    shutil.copytree(real + "/keys", copy + "/keys")
    os.mkdir(copy + "/data")
    with open(real + "/node.toml") as settings, open(copy + "/node.toml", "w") as copied:
        copied.write(re.sub(r'^(health|listen) = "([\d.]+):', rf'\1 = "{c.ip[:-1]}2:', settings.read(), flags=re.MULTILINE))
    if not os.environ.get("CONTROL"):
        c.up("copy")
    c.kill("bank-a", number=signal.SIGTERM)
    stopped, n = time.time(), 0
    while time.time() < stopped + 100:
        n += 1
        link, legs = c.connect(NODE), [leg(NODE, "bank-a", 1, kind="KIND_ISSUE")]
        c.send(link, NODE, "submit", {"submitter": NODE, "trade_id": f"t{n}", "legs": legs})
        c.traffic(1, pause=0.3)
        link.close()
    with open(c.root + "/new.keys", "w") as keys:
        subprocess.run([BINARY, "new-keys", real + "/node.toml"], stdout=keys, stderr=subprocess.DEVNULL, check=True)
    c.cli("govern", "rotate-keys", "bank-a", "--to", c.root + "/new.keys", "--trust-file")
    c.start("bank-a")
    if not c.becomes_ready("bank-a", 40):
        raise Broken("the real node has kept its disk, and waits for " + c.health("bank-a")["waiting_for"])
    return "the node serves under its new keys"


run(scenario)
