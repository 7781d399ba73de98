#!/usr/bin/env python3
"""O32; docs/operate/recovery.md: "Old disks are noticed if a surviving replica, the object store or a member knows of a later commit."

Trigger: the object store is stopped first for an upgrade from format 7. The sequencers' and mediators' machines are copied, and bank-a pays
all its cash to bank-b. The members' nodes are killed and start again on their own disks, still on the old build. The copies start on the new
build, and the operator runs plain `govern upgrade`. CONTROL=1 does not kill the members. STAY=1 starts the copies on the old build.
WIPE=1 also takes the members' disks, TERM_ONLY=1 stops them in order, and LATER gives the seconds between the copies and the payment.

Cause: crates/cluster/src/governance/vouching.rs, `vouch_for_upgrade`, takes the offset on a node's health port for its position. That is where
its store ends, which a crash sets back. What it has told its clients is in `data/told`, and is shown only on a link."""
import contextlib
import os
import shutil
import signal
import time

from disaster import SEQUENCERS
from harness import Broken, Cluster, leg, run, until
from releases import release

MEMBERS, SERVERS = ["central-bank", "bank-a", "bank-b"], [*SEQUENCERS, "mediator-0", "mediator-1"]


def scenario() -> str:
    with release(7):
        c = Cluster(dict.fromkeys(MEMBERS, 1), object_server=True, sequencers=len(SEQUENCERS))
        c.up()
        c.fund("bank-a", 1000)
        c.grant("bank-b", "central-bank", "EUR")
        for grantor in "bank-b", "central-bank":
            granted = c.grant(grantor, "bank-a", "EUR")
        assert until(lambda: all(c.health(node)["backed_up"] > granted for node in MEMBERS), 40)
        c.kill("objects-0", number=signal.SIGTERM)
        time.sleep(6)
        c.send_signal(signal.SIGSTOP, *SERVERS)
        time.sleep(0.1)
        for node in SERVERS:
            shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}", ignore=shutil.ignore_patterns("reserve*"))
        c.send_signal(signal.SIGCONT, *SERVERS)
        time.sleep(float(os.environ.get("LATER", "0")))
        paid = c.settle("bank-a", "first", leg("bank-a", "bank-b", 1000))
        c.kill(*SERVERS)
        c.kill(*([] if os.environ.get("CONTROL") else MEMBERS), number=signal.SIGTERM if os.environ.get("TERM_ONLY") else signal.SIGKILL)
        c.wipe(*SERVERS, *(MEMBERS if os.environ.get("WIPE") else []))
        for node in SERVERS:
            os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
        c.start(*[node for node in MEMBERS if node not in c.processes])
    with release(7) if os.environ.get("STAY") else contextlib.nullcontext():
        c.start("objects-0", *SERVERS)
        time.sleep(8)
        print("paid at", paid, "and the members' health ports show", [c.health(node).get("offset", 0) - paid for node in MEMBERS], "from there")
        print(said := c.cli("status" if os.environ.get("STAY") else "govern", *([] if os.environ.get("STAY") else ["upgrade"]), check=False))
        if not until(lambda: any(c.health(node)["ready"] for node in SEQUENCERS), 10):
            return "the old disks did not go on: " + said.strip()[:150]
    c.kill("central-bank", "bank-b", number=signal.SIGTERM)
    c.up("central-bank", "bank-b")
    forked = c.settle("central-bank", "after", leg("central-bank", "bank-b", 1, kind="KIND_ISSUE"))
    held = c.balance("bank-b", at_least=forked)
    assert held == 1, held
    raise Broken("`govern upgrade` vouched for a log that lacks a confirmed payment of 1000. New trades commit, and its payee holds only the 1 that it was issued since")


run(scenario)
