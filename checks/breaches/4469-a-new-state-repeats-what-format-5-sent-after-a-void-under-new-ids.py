#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a message "that is repeated keeps its `BizMsgIdr`".

A gateway of format 5 reports a VOID, and then a credit. After the upgrade it loses its state, and repeats the credit under another id.
Cause: format 5 hashed a count that only its state had. Needs a build of format 5 in $FORMAT_5_HARBOURLINE. CONTROL=1 begins in format 6."""
import os
import shutil
import signal

from disaster import copy_disks, go_on_from_the_copies
from gateway import Gateway
from harness import Broken, Cluster, run, until
from releases import release


def scenario():
    def names():
        assert until(lambda: gateway.got("camt.054"), 30)
        return [it.name for it in gateway.folder.glob("outbox/*.camt.054.xml")]

    with release(6 if os.environ.get("CONTROL") else 5):
        c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
        c.up()
        gateway = Gateway(c, "bank-a")
        copy_disks(c)
        c.grant("bank-a", "central-bank", "EUR")
        go_on_from_the_copies(c)
        assert until(lambda: gateway.got("admi.007", "VOID"), 30), gateway.log()
        c.fund("bank-a", 1000)
        first = names()
    gateway.stop()
    gateway.empty()
    c.kill(*c.nodes, number=signal.SIGTERM)
    c.up()
    c.cli("govern", "upgrade")
    shutil.rmtree(gateway.folder / "state")
    gateway.start()
    if names() != first:
        raise Broken(f"{first} is repeated as {names()}")
    return "the id is the same"


run(scenario)
