#!/usr/bin/env python3
"""docs/operate/recovery.md: "Old disks are noticed if a surviving replica, the object store or a member knows of a later commit."

The object store is away. The sequencers' disks are copied, and bank-a pays all its cash to bank-b. As soon as it has been told of that,
every node loses power, and with it all that it had not synced. The copies are put back, and everything starts. The members must not
vouch for them. It needs a C compiler. KILL=1 only kills the nodes. The members share a board, as under `up`, unless ALONE=1."""
import os
import shutil
import signal
import time

import power
from disaster import SEQUENCERS
from harness import Broken, leg, outcome, run, until

MEMBERS = ["central-bank", "bank-a", "bank-b"]


def scenario() -> str:
    c = power.Cluster(dict.fromkeys(MEMBERS, 1), object_server=True, sequencers=len(SEQUENCERS))
    if not os.environ.get("ALONE"):
        os.environ["HARBOURLINE_BOARDS"] = c.dir + "/boards"
    c.up()
    c.fund("bank-a", 1000)
    for grantor in "bank-b", "central-bank":
        c.grant(grantor, "bank-a", "EUR")
    time.sleep(2)
    c.kill("objects-0")
    time.sleep(6)
    c.write_back()

    def pay(id: str, to: str, amount: int) -> str:
        return outcome(c.submit("bank-a", id, leg("bank-a", to, amount)))

    with c.frozen():
        c.send_signal(signal.SIGSTOP, *SEQUENCERS)
        time.sleep(0.1)
        for node in SEQUENCERS:
            shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}", ignore=shutil.ignore_patterns("reserve*"))
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    assert pay("first", "bank-b", 1000) == "COMMITTED"
    if os.environ.get("KILL"):
        c.kill(*MEMBERS)
    else:
        c.cut(*MEMBERS, "shared", loss=1)
    c.kill(*list(c.processes))
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}", f"{c.dir}/nodes/{node}/data")
    c.start(*c.nodes)

    def has_halted() -> bool:
        return any("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS)

    assert until(lambda: has_halted() or all(c.health(node)["ready"] for node in c.nodes), 90), [c.health(node) for node in c.nodes]
    if not has_halted():
        raise Broken(f"every member was up on its own disk, yet the old disks went on, and paying the same cash again is {pay('second', 'central-bank', 1000)}")
    return "the old disks halted"


run(scenario)
