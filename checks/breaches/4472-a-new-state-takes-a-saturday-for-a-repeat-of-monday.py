#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Other terms under its `TxId` get `REFE`, and the first stands."

An instruction stands for a Monday that opens on Friday. The gateway loses its state, and accepts one for the Saturday under that TxId.
Cause: `may_have_been_on` in crates/ledger/src/calendar/dates.rs must allow that Monday has taken over the Saturday's opening.
CONTROL=1 keeps the state."""
import os
import shutil
import time

from days import day, set_calendar
from gateway import Gateway, sese023
from harness import Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    seller = Gateway(c, "bank-b")
    now, (friday, saturday, monday) = int(time.time()), (day(n) for n in (0, 1, 3))
    set_calendar(c, (friday, now - 120, now - 60), (monday, now, now + 3 * 86400))
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, monday))
    assert until(lambda: seller.got("sese.024", "AckdAccptd"), 20)
    seller.stop()
    if not os.environ.get("CONTROL"):
        shutil.rmtree(seller.folder / "state")
    seller.start()
    time.sleep(4)
    seller.empty()
    seller.put(sese023("S-1", "bank-b", "bank-a", "DELI", 100, saturday))
    assert until(lambda: seller.got("sese.024"), 20)
    if not until(lambda: seller.got("sese.024", "<Rjctd>"), 5):
        raise Broken(f"an instruction for {saturday} is answered as accepted, and the one that stands is for {monday}")
    return "it was rejected"


run(scenario)
