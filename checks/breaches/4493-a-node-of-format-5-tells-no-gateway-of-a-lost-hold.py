#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "If the ledger has lost an instruction that was held or cancelled, it begins again on hold". This is what the fix of 3632 leaves.

Format 5 is in force, and only the seller's node still runs that release. Its desk holds a sale while the gateway is stopped, and `resume-log` loses both the sale
and the hold. The same sese.023 then begins off hold, and the bonds go.

Cause: only this build says with UNKNOWN_OFFER that it has a copy of a lost hold. Needs $FORMAT_5_HARBOURLINE. With CONTROL=1 that node runs this build too."""
import os
import time

from days import day
from disaster import copy_disks, go_on_from_the_copies
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until
from releases import release

SELLERS = 6 if os.environ.get("CONTROL") else 5


def scenario():
    with release(5):
        c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)

    def start(*nodes):
        for node in nodes:
            with release(SELLERS if node == "bank-b" else 6):
                Cluster.start(c, node)

    c.start = start
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    seller = Gateway(c, "bank-b")
    time.sleep(2)
    copy_disks(c)
    seller.put(sale := sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
    assert until(lambda: seller.got("sese.024"), 20)
    seller.stop()
    c.cli("offers", "amend", "--hold", "S-1", "--as", "bank-b")
    go_on_from_the_copies(c)
    seller.start()
    assert until(lambda: seller.got("sese.024", "VOID"), 30), seller.log()
    seller.empty()
    seller.put(sale)
    assert until(lambda: seller.got("sese.024"), 20)
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-a")
    if until(lambda: c.balance("bank-a", "XS1") == 100, 10):
        raise Broken("nobody released the sale, and 100 bonds have gone")
    return "it began again on hold"


run(scenario)
