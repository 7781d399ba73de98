"""Sequencers on small disks, which fill while the object store is away. It needs root, for a tmpfs each."""

import contextlib
import http.client
import json
import os
import shutil
import subprocess
import time

from harness import Broken, Cluster, leg, outcome, until

SETTINGS = "backup_interval_ms = 500\n[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\narchive_ms = 6000"


def trade(c, legs=1, memo=100):
    one = leg("central-bank", "central-bank", 1, kind="KIND_ISSUE", memo="x" * memo)
    body = {"submitter": "central-bank", "trade_id": os.urandom(8).hex(), "legs": [one] * legs, "wait": True, "expires_at": int((time.time() + 2) * 1e6)}
    try:
        link = c.connect("central-bank")
        link.sock.settimeout(3)
        c.send(link, "central-bank", "submit", body)
        return outcome(json.load(link.getresponse()))
    except (OSError, http.client.HTTPException):
        return "no answer"


def has_had_enough(c, sequencers):
    """Whether most of them have started and not even counted their backlog. This only chooses when the restarts end."""
    return 2 * sum("; 0 MB wait" in str(c.health(node).get("alarms")) for node in sequencers) > len(sequencers)


def shift_the_last_byte(c, sequencers):
    """One more block, which the log takes at once. Whether a restart is fatal depends on the few bytes that are left in the last."""
    for node in sequencers:
        disk = f"{c.dir}/nodes/{node}/data"
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).total + 4096}", disk], check=True)
    time.sleep(2)


def outage(count, meanwhile):
    """Calls `meanwhile(c, sequencers)` while all disks are full. The store then comes back, and trades must go on."""
    c = Cluster({"central-bank": 1}, SETTINGS, sequencers=count)
    sequencers = [f"sequencer-{n}" for n in range(count)]
    disks = [f"{c.dir}/nodes/{node}/data" for node in sequencers]
    free = lambda: [shutil.disk_usage(disk).free for disk in disks]
    with contextlib.ExitStack() as stack:
        for disk in disks:
            shutil.copytree(disk, disk + "-founded")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=6m", "none", disk], check=True)
            stack.callback(subprocess.run, ["umount", "--lazy", disk])
            shutil.copytree(disk + "-founded", disk, dirs_exist_ok=True)
        stack.callback(lambda: c.kill(*list(c.processes)))
        c.up()
        assert until(lambda: trade(c) == "COMMITTED", 20)
        time.sleep(2)
        os.rename(c.dir + "/objects", c.dir + "/away")
        end = time.time() + 40
        while min(free()) > 150000 and time.time() < end:
            trade(c, 8, 4000)
        assert until(lambda: trade(c) != "COMMITTED" and "its disk" in str([c.health(it) for it in sequencers]), 40), "the disks never filled"
        meanwhile(c, sequencers)
        shutil.rmtree(c.dir + "/objects", ignore_errors=True), os.rename(c.dir + "/away", c.dir + "/objects")
        if not until(lambda: trade(c) == "COMMITTED", 30):
            waits = {c.health(node)["waiting_for"] for node in sequencers}
            raise Broken(f"30 s after the store is back, a trade gets {trade(c)}. The sequencers have {free()} bytes free, and wait for {waits}")
    return "the disks freed themselves once the store was back"
