#!/usr/bin/env python3
"""docs/recovery.md: each replica "keeps the longest of the member's periods on its disk and in its backups". The periods are only in the
object store. If that is replaced while the replica with the longer one is down, and its twin restarts, the twin removes what only the other
keeps. The other then restores the twin's backup, and has lost its history. With CONTROL=1 the store is not replaced."""
from harness import *

SETTINGS = "backup_interval_ms = 500\n[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\narchive_ms = 2000"
BANK, KEEPER, TWIN = "central-bank", "central-bank-1", "central-bank"


def scenario():
    c = Cluster({BANK: 2}, SETTINGS)
    path = "%s/nodes/%s/node.toml" % (c.dir, TWIN)
    text = open(path).read()
    assert "history_seconds = 604800" in text
    open(path, "w").write(text.replace("history_seconds = 604800", "history_seconds = 4"))
    c.up()
    c.settle(BANK, "wanted", leg(BANK, BANK, 7, kind="KIND_ISSUE", memo="for the auditors"))
    receipt = lambda: c.call(BANK, "receipt", replica=1, party=BANK, submitter=BANK, trade_id="wanted")
    c.traffic(8)
    assert "legs" in receipt(), receipt()

    c.kill(KEEPER, number=signal.SIGTERM)
    if os.environ.get("CONTROL") != "1":
        os.rename(c.dir + "/objects", c.root + "/lost")
        os.makedirs(c.dir + "/objects/backups")
        c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml")
    c.kill(TWIN)
    c.up(TWIN)
    c.traffic(25)
    c.up(KEEPER)
    answer = receipt()
    if "legs" not in answer:
        raise Broken("a replica that keeps a week, and never lost its disk, answers %s for a trade of a minute ago" % answer["error"]["code"])
    return "the replica still has the receipt"


run(scenario)
