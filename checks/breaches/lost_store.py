"""The object store is lost with all sequencers' disks but that of sequencer-3."""

import json
import os
import re
import time

from disaster import SEQUENCERS, resume_log
from harness import Broken, Cluster, leg, until

OTHERS = [node for node in SEQUENCERS if node != "sequencer-3"]
MEMBERS = ["central-bank", "bank-a"]
SETTINGS = "backup_interval_ms = 1000\n[retention]\nsegment_ms = 2000\nsegment_bytes = 262144\nlocal_bytes = 1048576\narchive_ms = 3000"


def pruned_ledger():
    c = Cluster(dict.fromkeys(MEMBERS, 1), SETTINGS, sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-a", 1000)
    c.traffic(25, pause=0.2)  # The log's beginning is pruned, as on any ledger that has run for a while.
    c.cli("govern", "set-timeout", "3s")
    return c


def resume_on_a_new_store(c):
    last = c.settle("central-bank", "last", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    c.kill(*OTHERS)
    c.wipe(*OTHERS)
    os.rename(c.dir + "/objects", c.root + "/lost-store")
    os.makedirs(c.dir + "/objects/backups", exist_ok=True)
    c.cli("label-store", c.dir + "/nodes/sequencer-3/node.toml")
    c.start(*SEQUENCERS)
    assert until(lambda: "LOG_LOST" in json.dumps([c.health(node) for node in SEQUENCERS]), 40)
    lost_after = resume_log(c)
    time.sleep(5)
    if not until(lambda: all(c.health(node)["ready"] for node in MEMBERS), 40):
        waiting = {node: re.findall(r'waiting_for="(a backup that.*)"', c.log(node))[-1:] for node in MEMBERS}
        assert any(waiting.values()), [c.health(node) for node in c.nodes]
        raise Broken(f"`resume-log` gave up {(last - lost_after) / 1e6:.1f} s of trades, and members whose disks were whole wait for good: {waiting}")
    if c.balance("bank-a") < 1000:
        raise Broken("bank-a has lost what it held before that offset")
    before, at = c.balance("bank-a"), c.settle("central-bank", "after", leg("central-bank", "bank-a", 5, kind="KIND_ISSUE"))
    if c.balance("bank-a", at_least=at) != before + 5 or not until(lambda: all(c.health(node)["backed_up"] >= at for node in MEMBERS), 30):
        raise Broken(f"the members do not trade and back up again: {[c.health(node) for node in MEMBERS]}")
    return "every member serves again, with what it held before that offset"
