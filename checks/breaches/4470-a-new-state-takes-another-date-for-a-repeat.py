#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Other terms under its `TxId` get `REFE`, and the first stands."

An instruction has matched an offer without a date. The gateway loses its state, and accepts one for yesterday under that TxId.
Cause: any instruction whose date had come could stand for one without a date.
CONTROL=1 keeps the state."""
import os
import shutil
import time

from days import day
from gateway import Gateway, sese023, undated
from harness import Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    seller = Gateway(c, "bank-b")
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-within", "1d", "--as", "bank-a")
    assert until(lambda: seller.got("sese.028"), 20)
    seller.put(undated(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day())))
    assert until(lambda: seller.got("sese.024", "<Mtchd"), 20)
    seller.stop()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(seller.folder / "state")
    seller.start()
    time.sleep(4)
    seller.empty()
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day(-1)))
    assert until(lambda: seller.got("sese.024"), 20)
    if not until(lambda: seller.got("sese.024", "<Rjctd>"), 5):
        raise Broken("an instruction for yesterday is answered as the repeat of one without a date")
    return "it was rejected"


run(scenario)
