#!/usr/bin/env python3
"""O18, G2: "A full disk or a full archive frees itself once the store works again", and of four replicas two may lose their disks at once.

Trigger: as in 10102, the object store is away until the log has filled the sequencers' disks, and they restart. Two of the four come back on copies of their disks that
lack the last megabyte, and have no room beyond those. The store comes back, and takes the whole backlog. The log stays halted. No commit is lost.

Cause: a replica that has restarted does not know how far any member's disk reaches (`HintedHandoff::synced`), so what it frees of its log goes into its file `spare`.
That leaves no room for the entries that it lacks, or for the `draft` with which it would rewrite that file. The leader commits nothing without one of the two.

CONTROL=1 leaves their own disks in place. It needs root, for small tmpfs."""
import os
import shutil
import signal
import subprocess
import time

import small_disks
from harness import run

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
plain_trade = small_disks.trade


def trade_and_copy(c, *sizes):
    said = plain_trade(c, *sizes)
    if not os.path.exists(f"{c.root}/sequencer-0-old") and shutil.disk_usage(c.dir + "/nodes/sequencer-0/data").free < 1_200_000:
        c.send_signal(signal.SIGSTOP, *SEQUENCERS)
        time.sleep(0.1)
        for node in SEQUENCERS[:2]:
            shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
        c.send_signal(signal.SIGCONT, *SEQUENCERS)
    return said


def restart(c, sequencers):
    c.kill(*sequencers)
    for node in [] if os.environ.get("CONTROL") else sequencers[:2]:
        disk = f"{c.dir}/nodes/{node}/data"
        subprocess.run(["find", disk, "-mindepth", "1", "-delete"], check=True)
        shutil.copytree(f"{c.root}/{node}-old", disk, dirs_exist_ok=True)
        subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(disk).used}", disk], check=True)
    c.start(*sequencers)
    time.sleep(5)


small_disks.trade = trade_and_copy
run(lambda: small_disks.outage(4, restart))
