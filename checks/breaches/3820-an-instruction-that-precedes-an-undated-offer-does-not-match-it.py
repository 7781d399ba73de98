#!/usr/bin/env python3
"""docs/integrate/iso20022.md, of an offer without a date: "Its sese.028 then has the code `ASAP`, and only an instruction with that code matches it."

A bank instructs with that code. The counterparty then makes an offer without a date. The two must match, whichever came first.
Cause: the gateway could drop an instruction's date only if it had seen the allegement. CONTROL=1 instructs second."""
import os

from days import day
from gateway import NO_DATE, Gateway, sese023, undated
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 100, "XS1", "registrar")
    buyer, purchase = Gateway(c, "bank-a"), undated(sese023("P-1", "bank-a", "bank-b", "RECE", 100, day()))
    if not CONTROL:
        buyer.put(purchase)
        assert until(lambda: buyer.got("sese.024"), 30)
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", "S-1", "--settle-by", day(1), "--as", "bank-b")
    if CONTROL:
        assert until(lambda: buyer.got("sese.028", NO_DATE), 30)
        buyer.put(purchase)
    if not until(lambda: buyer.got("sese.025", ">P-1<"), 10):
        raise Broken("the instruction has the offer's terms and no date, and has not settled")
    return "the trade settled"


run(scenario)
