#!/usr/bin/env python3
"""docs/integrate/iso20022.md: each close brings "a semt.018 of what is pending as it is written".

Bank B owes bank A 100 bonds against cash, under matched instructions that are due, and has only 10. `statement` lists the trade as
UNSETTLED. Bank B's semt.018 is marked complete (`UpdTp` COMP) and has no entry, so its settlement system sees no open delivery.

The cause: the gateway listed only offers. CONTROL=1 makes the same trade by offers."""
import glob
import os
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 10**6)
    c.fund("bank-b", 10, "XS1", "registrar")
    day = time.strftime("%Y-%m-%d", time.gmtime())
    times = ["--settle-from", day, "--settle-within", "1h"]
    if os.environ.get("CONTROL"):
        terms = ["100", "XS1", "--for", "9950 EUR", "--reference", "t1", *times]
        c.cli("offer", "deliver", *terms, "--to", "bank-a", "--as", "bank-b")
        c.cli("offer", "receive", *terms, "--from", "bank-b", "--as", "bank-a")
    else:
        for party in "bank-a", "bank-b":
            c.cli("instruct", "--as", party, "--coordinator", "bank-a", "--id", "t1", *times, "100 XS1 from bank-b to bank-a", "9950 EUR from bank-a to bank-b")
        c.cli("coordinate", "--as", "bank-a", "--id", "t1", "--settle-within", "1h", "bank-a", "bank-b")
    states = lambda: [it["state"] for it in c.call("bank-b", "instructions", party="bank-b")["instructions"]]
    assert until(lambda: states() == ["STATE_PENDING"], 30), states()
    assert until(lambda: "UNSETTLED" in c.cli("statement", day, "--csv", "--as", "bank-b"), 15), "the statement has no fail"

    folder = c.root + "/gateway"
    os.makedirs(folder + "/inbox")
    c.processes["gateway"] = subprocess.Popen([BINARY, "iso20022", folder, "--as", "bank-b", "--dir", c.dir], stderr=subprocess.DEVNULL)
    Path(f"{folder}/inbox/{day}.statements").touch()
    assert until(lambda: glob.glob(folder + "/outbox/*.semt.018.xml"), 60), "no semt.018 came"
    text = "".join(Path(it).read_text() for it in glob.glob(folder + "/outbox/*.semt.018.xml"))
    assert states() == ["STATE_PENDING"] and "<LastPgInd>true<" in text and "<UpdTp><Cd>COMP<" in text
    if "<Txs>" not in text:
        raise Broken("a matched delivery of 100 bonds is pending and UNSETTLED, and the complete semt.018 has no entry")
    return "semt.018 lists the pending delivery"


run(scenario)
