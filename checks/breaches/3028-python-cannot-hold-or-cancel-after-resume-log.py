#!/usr/bin/env python3
"""docs/integrate/api.md, After a resumption: every change fails with LOG_RESUMED unless it names the ticket, and "no library adds it for you".

A Python program has an open offer, and reads its balance in seconds that the ledger later gives up. Its old client must be told why it
can change nothing, and one that has the ticket must be able to hold the offer and to cancel it. Run it from the project's root."""
import sys
import time

from disaster import copy_disks, go_on_from_the_copies, untold
from harness import FAR, Broken, Cluster, leg, run


def scenario() -> str:
    sys.path.insert(0, "clients/python")
    from harbourline import Client, Problem

    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    profile = c.dir + "/clients/bank-b.toml"
    seller = Client.from_profile(profile)
    seller.make_offer("S-1", "deliver", "bank-a", "XS1", 100, settle_by=FAR)
    time.sleep(1)
    copy_disks(c)
    c.settle("registrar", "lost", leg("registrar", "registrar", 1, "XS1", kind="KIND_ISSUE"))
    seller.balances()
    time.sleep(1)
    go_on_from_the_copies(c)
    try:
        seller.cancel_offer("S-1")
        raise Broken("a client without the ticket has changed something")
    except Problem as problem:
        if problem.code != "LOG_RESUMED":
            raise Broken(f"the old client is told {problem}") from problem
    ticket = c.ticket
    with untold(c):
        seller = Client.from_profile(profile, ticket=ticket)
    seller.amend_offer("S-1", hold=True)
    seller.cancel_offer("S-1")
    assert c.call("bank-b", "offer", party="bank-b", reference="S-1")["state"] == "STATE_CANCELLED"
    return "the old client was refused, and one with the ticket held the offer and cancelled it"


run(scenario)
