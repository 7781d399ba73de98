#!/usr/bin/env python3
"""docs/operate/recovery.md: "Old disks are noticed if a surviving replica, the object store or a member knows of a later commit."
docs/limits.md excuses only the case in which every witness has been rolled back.

The object store is away. The data folders of the sequencers and of bank-c are copied, and bank-a pays all its cash to bank-b. Then every node is killed.
The sequencers get their copies back, and so does bank-c, by `cp -r` over its folder. Nobody touches the folders of bank-a and bank-b. Yet they vouch for
the old disks, and bank-a pays the same cash again. With CONTROL=1 bank-c's folder is emptied first.

Cause: `data/told-board` was one inode for all members of a machine, and the only record of what each has told since its epoch began. `cp` writes through it.
A member that happens to flush its store before the kill still objects, so there are up to four tries."""
import os
import shutil
import signal
import subprocess
import time

from disaster import SEQUENCERS
from harness import Broken, Cluster, leg, outcome, run, until

MEMBERS = ["central-bank", "bank-a", "bank-b", "bank-c"]


def attempt() -> None:
    c = Cluster(dict.fromkeys(MEMBERS, 1), object_server=True, sequencers=len(SEQUENCERS))
    os.environ["HARBOURLINE_BOARDS"] = c.dir + "/told-boards"  # As under `up` and `run`.
    c.up()
    c.fund("bank-a", 1000)
    for grantor in "bank-b", "bank-c", "central-bank":
        c.grant(grantor, "bank-a", "EUR")
    time.sleep(2)
    c.kill("objects-0")
    time.sleep(6)

    def pay(id: str, to: str) -> str:
        return outcome(c.submit("bank-a", id, leg("bank-a", to, 1000)))

    copied = [*SEQUENCERS, "bank-c"]
    c.send_signal(signal.SIGSTOP, *copied)
    time.sleep(0.1)
    for node in copied:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}", ignore=shutil.ignore_patterns("reserve*"))
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    assert pay("first", "bank-b") == "COMMITTED"
    c.kill(*MEMBERS)
    c.kill(*list(c.processes))
    c.wipe(*SEQUENCERS, *["bank-c"] * bool(os.environ.get("CONTROL")))
    for node in copied:
        subprocess.run(["cp", "-r", f"{c.root}/{node}/.", f"{c.dir}/nodes/{node}/data"], check=True)
    c.start(*c.nodes)

    def has_halted() -> bool:
        return any("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS)

    assert until(lambda: has_halted() or all(c.health(node)["ready"] for node in c.nodes), 90), [c.health(node) for node in c.nodes]
    if not has_halted():
        raise Broken(f"bank-a and bank-b were up on their own disks, yet the old disks went on, and paying the same cash again is {pay('second', 'central-bank')}")
    c.close()


def scenario() -> str:
    for _ in range(4):
        attempt()
    return "the old disks halted each time"


run(scenario)
