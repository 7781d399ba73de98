#!/usr/bin/env python3
"""docs/operate/quotas.md: a member's quota bounds what that member sends. A7: a freeze stops what "would debit a frozen account", and nothing else.

A bank with a small quota, of which it has used nothing, has 20,000 open sales of a bond. The registrar freezes that one holding. For the next
minute many of the bank's cash payments, which have nothing to do with the bond, are refused with QUOTA_EXCEEDED. There is no fault, and the bank did nothing.

Cause: `impose_bar` (crates/participant/src/core/bars.rs) leaves a new bar to the scheduler, which sends a `Recheck` for each instruction that it stops
(scheduler/look.rs). Each is a message of its own, and counts for 512 bytes. Format 7 sent one for every 1,024 instructions.

CONTROL=1 leaves out the freeze."""
import http.client
import json
import os
import time

from desk import CONTROL, exchange, must, soon
from harness import FAR, Broken, Cluster, leg, run, until

BOOK = int(os.environ.get("BOOK", "20000"))


def sent_bytes(c):
    link = http.client.HTTPConnection(c.setting("nodes/bank-a/node.toml", "health"), timeout=10)
    link.request("GET", "/metrics")
    return [it for it in link.getresponse().read().decode().splitlines() if "quota_bytes_total" in it]


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    sale = {"party": "bank-a", "coordinator": "bank-a", "legs": [leg("bank-a", "bank-b", 1, "XS1")], "settle_by": FAR, "hold": True}
    for first in range(0, BOOK, 1000):
        exchange(c, "bank-a", [("instruct", dict(sale, trade_id=f"sale-{it}")) for it in range(first, first + 1000)])
    time.sleep(15)
    # On a busy machine the sales' own allegements take longer, and would spend the quota without any freeze.
    before = None
    while before != (sent := sent_bytes(c)):
        before = sent
        time.sleep(4)
    c.cli("govern", "set-quota", "bank-a", "--bytes-per-s", "100000", "--burst-bytes", "8000000")
    time.sleep(2)
    if not CONTROL:
        must(c, "registrar", "set-account", party="registrar", account="bank-a", instrument="XS1", state="STATE_FROZEN")
    time.sleep(4)
    refusals = []
    for number in range(100):
        terms = {"coordinator": "bank-b", "trade_id": f"pay-{number}", "settle_by": soon(10)}
        must(c, "bank-b", "instruct", party="bank-b", legs=[leg("bank-a", "bank-b", 1)], **terms)
        must(c, "bank-b", "coordinate", sides=["bank-a", "bank-b"], **terms)
        link = c.connect("bank-a")
        c.send(link, "bank-a", "instruct", dict(terms, party="bank-a", legs=[leg("bank-a", "bank-b", 1)]))
        if error := json.load(link.getresponse()).get("error"):
            refusals.append(error["code"])
        link.close()
    until(lambda: c.balance("bank-b") == 100, 12)
    if (paid := c.balance("bank-b")) < 100:
        raise Broken(f"after one freeze of a bond, {paid} of 100 cash payments settled, and {len(refusals)} were refused with {sorted(set(refusals))}")
    return "the cash payments settled"


run(scenario)
