#!/usr/bin/env python3
"""docs/integrate/statements.md: "An instruction that was cancelled before the close is no fail" (N124). docs/operate/recovery.md:
"Revocations, cancellations and holds survive".

Both sides cancel a matched trade, the day closes, and the ledger gives up that history. The trade stays cancelled, but the day's final
statement, which had no fail, now lists it as UNSETTLED.

Cause: the cancellations are made again at the resumed log's offset, and `fails` in
crates/harbourline/src/commands/reading/statement/fails.rs goes by that. CONTROL=1 cancels before the time that is lost."""
import json
import os
import time

from days import day, set_calendar, sleep_until
from disaster import copy_disks, go_on_from_the_copies
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    close = int(time.time()) + 12
    set_calendar(c, (day(), close - 100, close), (day(1), close + 1, close + 3600))
    terms = ["--reference", "R", "--settle-from", day(), "--settle-by", day(1)]
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", *terms, "--as", "bank-b")
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", *terms, "--as", "bank-a")

    def state():
        return c.call("bank-b", "offer", party="bank-b", reference="R")["state"]

    def fails():
        statement = json.loads(c.cli("statement", day(), "--json", "--as", "bank-b"))
        assert statement["final"]
        return [it["reason"] for it in statement["fails"]]

    assert until(lambda: state() == "STATE_PENDING", 5)
    time.sleep(2)
    if not CONTROL:
        copy_disks(c)
    for party in "bank-a", "bank-b":
        c.cli("offers", "cancel", "R", "--as", party)
    if CONTROL:
        time.sleep(2)
        copy_disks(c)
    sleep_until(close + 1)
    assert not fails()
    go_on_from_the_copies(c)
    assert until(lambda: state() == "STATE_CANCELLED", 20)
    if fails():
        raise Broken(f"the trade that both had cancelled before the close is now listed as {fails()}")
    return "it is no fail"


run(scenario)
