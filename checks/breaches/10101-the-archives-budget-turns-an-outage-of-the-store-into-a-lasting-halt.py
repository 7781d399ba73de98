#!/usr/bin/env python3
"""O18, O39, G2: "a full disk or archive frees itself once the store works", and trades are taken again below 80% of the budget.

Trigger: `retention.archive_bytes` is set, as docs/operate/sizing.md urges, here to half of the archive's room. The object store is
away until more log waits than that room, which is still far less than `backlog_bytes`. It comes back. Every member is up
throughout, and backs up at once, since backups have room of their own.
Cause: uploads ignore the budget, so the backlog fills the store (`Archiving::store` in crates/sequencer/src/replica/archiving.rs).
The budget then refuses all new work (`restraint`). Nothing can be pruned, since every anchor is from before the outage.
The way out, `Archiving::skip`, asks for `backlog() > Clear` and not for `restraint()`, and a backlog that takes no work never gets there.
CONTROL=1 has an outage that is short enough for the store's room. NO_BUDGET=1 keeps the outage, drops the budget, and holds too.
It needs root, for a small tmpfs. Sizes are small only to save time.
"""
import json
import os
import shutil
import subprocess
import time

from harness import Broken, Cluster, leg, outcome, run, until

MIB = 1 << 20
ROOM, BUDGET, BACKLOG = 12 * MIB, 6 * MIB, (3 if os.environ.get("CONTROL") else 16) * MIB
SETTINGS = f"""backup_interval_ms = 1000
[retention]
segment_bytes = 131072
segment_ms = 2000
local_bytes = 524288
backlog_bytes = {32 * MIB}
archive_ms = 6000
""" + ("" if os.environ.get("NO_BUDGET") else f"archive_bytes = {BUDGET}")


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS, sequencers=4)
    store, away = c.dir + "/objects", c.root + "/away"
    os.rename(store + "/archive", c.root + "/labelled")
    os.mkdir(store + "/archive")
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={ROOM}", "tmpfs", store + "/archive"], check=True)

    def pay(count=1):
        legs = [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE", memo="x" * 4000)] * count
        trade = {"submitter": "central-bank", "trade_id": os.urandom(8).hex(), "legs": legs, "wait": True}
        link = c.connect("central-bank")
        c.send(link, "central-bank", "submit", trade | {"expires_at": int(time.time() + 3) * 10**6})
        return outcome(json.load(link.getresponse()))

    try:
        shutil.copytree(c.root + "/labelled", store + "/archive", dirs_exist_ok=True)
        c.up()
        c.fund("bank-a", 1000)
        time.sleep(3)
        os.rename(store, away)
        try:
            while c.health("sequencer-0")["sequenced_bytes"] < BACKLOG:
                assert pay(8) == "COMMITTED", "trades did not go on during the outage"
        finally:
            os.rename(away, store)
        back, patience = time.time(), int(os.environ.get("PATIENCE", "60"))
        while time.time() < back + 20:
            if not until(lambda: pay(8 if os.environ.get("NO_BUDGET") else 1) == "COMMITTED", patience):
                alarms = next(it["alarms"] for it in map(c.health, c.nodes) if it.get("leader"))
                backups = {node: (time.time() - c.health(node)["backed_up"] / 1e6) // 1 for node in ("central-bank", "bank-a")}
                raise Broken(f"the store is back, and for {patience} s every trade has got {pay()}. Ages of backups: {backups}. {alarms.get('ARCHIVE_FILLING')}")
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", "-l", store + "/archive"], check=False)
    return "trades went on after the outage"


run(scenario)
