#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Each date's close brings semt.002, semt.017 and camt.053". Promise D25: they do not differ from what has moved.

Bank B sells bank A 100 bonds for USD 99.50 in one trade of two legs, given by instructions. Bank B's semt.017 says that the bonds left
free of payment (`Pmt` FREE, no `PstngAmt`). A custodian reports such deliveries apart, and reconciles them against no cash.

The cause: the gateway found a payment only if an offer named its currency.
CONTROL=1 makes the same trade by offers."""
import glob
import os
import re
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.cli("govern", "add-instrument", "USD", "--kind", "cash", "--issuer", "central-bank", "--decimals", "2")
    assert until(lambda: "USD" in c.cli("registry", "--as", "bank-a"), 15)
    c.fund("bank-a", 10**6, "USD")
    c.fund("bank-b", 1000, "XS1", "registrar")
    day = time.strftime("%Y-%m-%d", time.gmtime())
    if os.environ.get("CONTROL"):
        terms = ["100", "XS1", "--for", "9950 USD", "--reference", "t1", "--settle-within", "1h"]
        c.cli("offer", "deliver", *terms, "--to", "bank-a", "--as", "bank-b")
        c.cli("offer", "receive", *terms, "--from", "bank-b", "--as", "bank-a")
    else:
        terms = ["--id", "t1", "--settle-within", "1h"]
        for party in "bank-a", "bank-b":
            c.cli("instruct", "--as", party, "--coordinator", "bank-a", *terms, "100 XS1 from bank-b to bank-a", "9950 USD from bank-a to bank-b")
        c.cli("coordinate", "--as", "bank-a", *terms, "bank-a", "bank-b")
    assert until(lambda: c.balance("bank-b", "USD") == 9950 and c.balance("bank-b", "XS1") == 900, 30), "it did not settle"
    assert day == time.strftime("%Y-%m-%d", time.gmtime()), "midnight came"

    folder = c.root + "/gateway"
    os.makedirs(folder + "/inbox")
    c.processes["gateway"] = subprocess.Popen([BINARY, "iso20022", folder, "--as", "bank-b", "--dir", c.dir], stderr=subprocess.DEVNULL)
    Path(f"{folder}/inbox/{day}.statements").touch()
    assert until(lambda: glob.glob(folder + "/outbox/*.semt.018.xml"), 60), "no statements came"
    text = "".join(Path(it).read_text() for it in glob.glob(folder + "/outbox/*.semt.017.xml"))
    [delivery] = [it for it in re.findall("<Tx>.*?</Tx>", text) if "<SctiesMvmntTp>DELI<" in it]
    if "<Pmt>APMT<" not in delivery or ">99.50<" not in delivery:
        payment, amount = re.findall("<Pmt>(.*?)<", delivery), "with a" if "PstngAmt" in delivery else "without a"
        raise Broken(f"100 bonds left against USD 99.50, and semt.017 says Pmt {payment}, {amount} PstngAmt")
    return "semt.017 shows the delivery against USD 99.50"


run(scenario)
