#!/usr/bin/env python3
"""docs/integrate/iso20022.md, of `SctiesTxTp`: "The confirmation repeats them."

A bank instructs a repo, and its gateway loses its state. The repo settles before the bank has sent it again, and is confirmed as TRAD.
Cause: the ledger did not keep the type. CONTROL=1 keeps the state."""
import os
import shutil
import time

from days import day
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    seller = Gateway(c, "bank-b")
    c.fund("bank-b", 100, "XS1", "registrar")
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()).replace("TRAD", "REPU"))
    assert until(lambda: seller.got("sese.024", "AckdAccptd"), 20)
    seller.stop()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(seller.folder / "state")
    seller.start()
    time.sleep(4)
    seller.empty()
    Gateway(c, "bank-a").put(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    assert until(lambda: seller.got("sese.025", ">S-1<"), 30)
    if not seller.got("sese.025", ">S-1<", "<Cd>REPU<"):
        raise Broken("the instruction said REPU, and its confirmation says TRAD")
    return "the confirmation says REPU"


run(scenario)
