#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: afterwards every member serves again.

A replica that keeps no record of its backups loses its disk, and restores its twin's backup. Its keys are rotated, and vouch for none of
its own earlier backups. The log is then resumed from before all that the twin has, and its beginning has been pruned.
So no backup will do, and the replica must rewind the store that it has got from its twin."""
import glob
import json
import os
import re
import shutil
import time
from pathlib import Path

from disaster import SEQUENCERS, resume_log
from harness import Broken, Cluster, leg, run, until
from lost_store import OTHERS, SETTINGS


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 2}, SETTINGS, sequencers=len(SEQUENCERS))
    file = Path(c.dir, "nodes/bank-a/node.toml")
    file.write_text(file.read_text().replace("records_last_backup = true\n", ""))
    c.up()
    c.fund("bank-a", 1000)
    c.traffic(25, pause=0.2)
    c.cli("govern", "set-timeout", "3s")
    time.sleep(3)
    c.kill("bank-a", "sequencer-3")
    archive, cut = c.dir + "/objects/archive", c.now("central-bank")
    os.rename(archive, c.root + "/archive")

    lost = c.settle("central-bank", "lost", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    assert until(lambda: c.health("bank-a-1")["backed_up"] >= lost, 30)
    c.kill("bank-a-1")
    for catalog in glob.glob(c.dir + "/objects/backups/*/replica-1/*.backup"):
        if int(os.path.basename(catalog).split("-")[0]) < cut:
            os.remove(catalog)
    c.wipe("bank-a")
    c.up("bank-a")
    assert int(re.findall(r"restored a backup offset=(\d+)", c.log("bank-a"))[-1]) >= lost
    rotated = json.loads(c.cli("--json", "govern", "rotate-keys", "bank-a"))["offset"]
    assert until(lambda: c.health("bank-a")["backed_up"] >= rotated, 30)

    c.kill(*OTHERS)
    c.wipe(*OTHERS)
    shutil.rmtree(archive, ignore_errors=True)
    os.rename(c.root + "/archive", archive)
    c.start(*SEQUENCERS)
    assert until(lambda: "LOG_LOST" in json.dumps([c.health(node) for node in SEQUENCERS]), 40)
    lost_after = resume_log(c)
    assert lost_after < lost
    since = lambda: c.log("bank-a").partition("LOG_ABANDONED")[2]
    if not until(lambda: since() and c.health("bank-a")["ready"], 60):
        raise Broken(f"bank-a waits for its operator: {c.health('bank-a')}")
    at = c.settle("central-bank", "after", leg("central-bank", "bank-a", 5, kind="KIND_ISSUE"))
    if c.balance("bank-a", at_least=at) != 1005:
        raise Broken("bank-a does not hold what it held before that offset")
    assert "BACKUP_UNVOUCHED" in since() and "rewinds its store" in since(), "some backup would do"
    return "the replica has rewound its store, and serves again"


run(scenario)
