#!/usr/bin/env python3
"""docs/integrate/iso20022.md: after the log has been resumed, a message that does not name the ticket is rejected.

A seller instructs through its gateway. While that is stopped, its desk holds the sale by the command line. The ledger gives up both.
The bank's system answers the VOID with the same sese.023, and the bonds must stay.
CANCEL=1 cancels instead. CONTROL=1 stops the gateway after the hold."""
import os
import time

from days import day
from disaster import copy_disks, go_on_from_the_copies
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    seller = Gateway(c, "bank-b")
    time.sleep(2)
    copy_disks(c)
    seller.put(sale := sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
    assert until(lambda: seller.got("sese.024"), 20)
    if not CONTROL:
        seller.stop()
    c.cli("offers", *(["cancel"] if os.environ.get("CANCEL") else ["amend", "--hold"]), "S-1", "--as", "bank-b")
    if CONTROL:
        seller.stop()
    go_on_from_the_copies(c)
    seller.start()
    assert until(lambda: seller.got("sese.024", "VOID"), 30), seller.log()
    seller.empty()
    seller.put(sale)
    assert until(lambda: seller.got("sese.024"), 20)
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-from", day(), "--settle-by", day(1), "--as", "bank-a")
    if until(lambda: c.balance("bank-a", "XS1") == 100, 8):
        raise Broken("nobody released the sale, and 100 bonds have gone")
    return "the repeat was not taken"


run(scenario)
