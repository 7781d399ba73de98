#!/usr/bin/env python3
"""docs/operate/runbook.md: "A full store is pruned by itself". This is what is left of bug 602.

Trigger: the object store is away until the backlog is larger than the archive's room, and comes back. Every member is up.
Cause: the archive keeps all that follows a member's anchor, which is a backup from within the archive. No backup was
stored during the outage, and the archive has no room to reach the first one after it.
CONTROL=1 gives the archive room for the backlog. It needs root, for a small tmpfs.
"""
import json
import os
import shutil
import subprocess
import time

from harness import Broken, Cluster, leg, outcome, run, until

SETTINGS = """backup_interval_ms = 1000
[retention]
segment_bytes = 131072
local_bytes = 524288
backlog_bytes = 12582912
archive_ms = 3000
"""


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS)
    store, away = c.dir + "/objects", c.root + "/away"
    os.rename(store + "/archive", c.root + "/labelled")
    os.mkdir(store + "/archive")
    size = "size=64m" if os.environ.get("CONTROL") else "size=4m"
    subprocess.run(["mount", "-t", "tmpfs", "-o", size, "tmpfs", store + "/archive"], check=True)

    def pay() -> str:
        legs = [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 8
        trade = {"submitter": "central-bank", "trade_id": os.urandom(8).hex(), "legs": legs, "wait": True}
        link = c.connect("central-bank")
        c.send(link, "central-bank", "submit", trade | {"expires_at": int(time.time() + 3) * 10**6})
        return outcome(json.load(link.getresponse()))

    def is_full() -> bool:
        return any("to take old segments" in str(c.health(f"sequencer-{n}")) for n in range(3))

    try:
        shutil.copytree(c.root + "/labelled", store + "/archive", dirs_exist_ok=True)
        c.up()
        c.grant("bank-a", "central-bank", "EUR")
        os.rename(store, away)
        try:
            assert until(lambda: pay() and is_full(), 200), "the backlog never filled"
        finally:
            os.rename(away, store)
        for count in range(150):
            if not until(lambda: pay() == "COMMITTED", 40):
                raise Broken(f"{count} trades committed after the outage, and then none for 40 s")
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", "-l", store + "/archive"], check=False)
    return "trades went on after the outage"


run(scenario)
