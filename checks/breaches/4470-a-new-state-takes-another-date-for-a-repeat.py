#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Other terms under its `TxId` get `REFE`, and the first stands."

An instruction for today has matched an offer without a date. The gateway loses its state, and accepts one for yesterday under that TxId.
Cause: the ledger has no date for it, so `may_stand_undated` in crates/iso20022/src/requests/instruct.rs allows any that has come.
CONTROL=1 keeps the state."""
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
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", "--reference", "P-1", "--settle-within", "1d", "--as", "bank-a")
    assert until(lambda: seller.got("sese.028"), 20)
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, day()))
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
        raise Broken("an instruction for yesterday is answered as the repeat of one for today")
    return "it was rejected"


run(scenario)
