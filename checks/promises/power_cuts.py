"""Episodes in which machines lose power, or their system calls stall or fail. They need a C compiler.

Killing a process leaves the page cache, and so cannot show a missing sync. For these episodes every node runs under
checks/breaches/power.c, which notes what has not been synced, so that a random part of that can be taken back.
"""

import importlib
import os
import sys
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from trading import together
from world import NODES, PARTICIPANTS, SEQUENCERS


@contextmanager
def _watched_disks(f):
    """Starts every node again under power.c, and yields what power.py knows of their disks."""
    cluster = f.cluster
    os.environ["HARBOURLINE"] = cluster.binary
    sys.path.append(str(Path(__file__).resolve().parents[1] / "breaches"))

    class Disks(importlib.import_module("power").Cluster):
        def __init__(self):
            self.ordered, self.pending, self.state, self.mutex = f.rng.random() < 0.5, [], None, threading.Lock()
            self.root, self.dir = str(cluster.dir.parent), str(cluster.dir)
            self.processes, self.kill = cluster.processes, cluster.kill

    f.kill(*NODES)
    disks = Disks()
    cluster.environment = disks.env
    try:
        f.recover()
        yield disks
    finally:
        f.kill(*NODES)
        cluster.environment = lambda node: None
        Path(disks.state).rename(cluster.spare_folder() / "power")
    f.recover()


def power_is_cut_again_and_again(f):
    """Syncs are slow, so that there is something to lose. "shared" is the object store's disk."""
    with _watched_disks(f) as disks:
        everything = [*NODES, "shared"]
        for nodes in everything, SEQUENCERS, PARTICIPANTS, f.rng.sample(NODES, 5), everything, SEQUENCERS[1:]:
            for node in NODES:
                disks.faults(node, f"sync * {f.rng.choice([1, 3, 10])}ms 1")
            f.goes_on(2)
            for _ in range(f.rng.choice([1, 2, 3])):  # Also in the middle of the recovery.
                f.record.add("power_cut", nodes=nodes, undone=len(disks.cut(*nodes)))
                f.did("power cut", running := [node for node in nodes if node in NODES], lambda: None)
                f.start(*running)
                time.sleep(f.rng.uniform(0, 0.8))
            if f.recover() is None:
                return


def leader_loses_its_disk_while_one_follower_is_behind_and_the_other_cannot_sync(f):
    with _watched_disks(f) as disks:
        for _ in range(3):
            leader, behind, slow = f.roles()
            disks.faults(slow, "sync */data/* 2500ms 1")
            f.did("slow syncs", [slow], lambda slow=slow: disks.faults(slow))
            time.sleep(f.rng.uniform(0, 0.1))
            f.kill(behind)
            time.sleep(f.rng.uniform(0.5, 2.5))
            f.kill(leader, disk="empty")
            f.start(leader, behind)
            time.sleep(2)
            if f.recover() is None:
                return


def leader_alone_loses_the_object_store(f):
    with _watched_disks(f) as disks:
        leader = f.roles()[0]
        disks.faults(leader, *(f"{call} */objects/* 5 1" for call in ("open", "list", "stat", "name")))
        f.did("object store away", [leader], lambda: disks.faults(leader))
        together(*[lambda: f.trading.flood(f.probe_rng, 10, until="OVERLOADED")] * 4)
        f.goes_on(5)
        f.goes_on()
        f.recover()
