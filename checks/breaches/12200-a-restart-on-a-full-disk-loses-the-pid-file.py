#!/usr/bin/env python3
"""O10, O9, O4 (docs/operate/recovery.md, deploy.md): a participant whose disk is full prunes with its reserve, a mediator needs only
its keys, and `run` restarts any node that ends.

A machine runs a participant and the mediators, and its data disk is full. The service is restarted. Sooner or later a node never comes
back: it ends at every start with "cannot write node.pid". A mediator had worked on the full disk until then. A participant never gets as
far as its `reserve`, which the runbook forbids deleting. `status` says only `NODE_DOWN`.

Cause: `PidFile::lock` (cluster/src/processes/pid_file.rs) cuts the file to nothing, which frees its block. A neighbour's first line of log
takes that block, and `announce` then fails, which is fatal (`serve`, cluster/src/node.rs). No later start has a block to free.

It needs root, for a tmpfs. With CONTROL=1 the disk has room."""

import os
import subprocess
import time

from estate import Estate
from harness import Broken, run, until


def fill(disk):
    """The logs end at the end of a block, as they do once a disk has been full for a while."""
    for log in disk.glob("nodes/*/node.log"):
        with open(log, "a") as file:
            file.write("\n" * (-log.stat().st_size % 4096))
    subprocess.run(["dd", "if=/dev/zero", f"of={disk}/other", "bs=4k", "oflag=append", "conv=notrunc"], capture_output=True, check=False)


def scenario():
    e = Estate(["s0", "s1", "s2", "s3"])
    e.stop("edge")
    disk = e.root / "edge/data"
    os.rename(disk, f"{disk}-before")
    disk.mkdir()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "none", disk], check=True)

    def down():
        return [line.split()[1].rstrip(":,") for line in e.cli("status").stdout.splitlines() if line.startswith("  NODE_DOWN")]

    try:
        subprocess.run(["cp", "-a", f"{disk}-before/.", disk], check=True)
        e.start("edge")
        assert e.becomes_ready()
        for restart in range(1, 31):
            if not os.environ.get("CONTROL"):
                fill(disk)
            e.stop("edge")
            e.start("edge")
            time.sleep(0.5)
            if not until(lambda: not down(), 15):
                node = down()[0]
                said = e.cli("node", f"edge/data/nodes/{node}/node.toml").stderr.strip().splitlines()[0].replace(str(e.root), "")
                raise Broken(f"15 s after restart number {restart} on a full disk, {node} is still down, and every start ends with: {said}")
    finally:
        e.stop(*(["edge"] if "edge" in e.runs else []))
        subprocess.run(["umount", "--lazy", disk], check=False)
    return "every node came back after each of 30 restarts"


run(scenario)
