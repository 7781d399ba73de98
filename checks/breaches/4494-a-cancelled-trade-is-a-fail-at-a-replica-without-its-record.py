#!/usr/bin/env python3
"""docs/integrate/statements.md: a final statement is the same at every replica, and follows from the log.

Both sides cancel a trade while one of the seller's replicas is down, and the object store is away. The day closes, and `resume-log`
loses that history. The other replica comes back last. In the log that stands, the trade was open at the close, and is open still.
So both replicas must list it as a fail, whatever each had read of the lost history. CONTROL=1 keeps the other replica running."""
import json
import os
import signal
import time

from days import day, set_calendar, sleep_until
from disaster import SEQUENCERS, all_ready, copy_disks, go_on_from_the_copies
from harness import Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 2}, object_server=True, sequencers=len(SEQUENCERS))
    c.up()
    close = int(time.time()) + 30
    set_calendar(c, (day(), close - 100, close), (day(1), close + 1, close + 3600))
    terms = ["--reference", "R", "--settle-from", day(), "--settle-by", day(1)]
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", *terms, "--as", "bank-b")
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", *terms, "--as", "bank-a")

    def state():
        return c.call("bank-b", "offer", 1, party="bank-b", reference="R").get("state")

    def fails():
        statement = json.loads(c.cli("statement", day(), "--json", "--as", "bank-b"))
        assert statement["final"]
        return [it["reason"] for it in statement["fails"]]

    assert until(lambda: state() == "STATE_PENDING", 10)
    time.sleep(2)
    copy_disks(c)
    c.kill("bank-b-1", "objects-0")
    for party in "bank-a", "bank-b":
        c.cli("offers", "cancel", "R", "--as", party)
    sleep_until(close + 1)
    assert not fails()
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    late = [] if os.environ.get("CONTROL") else ["bank-b"]
    c.kill(*late)
    c.nodes = [it for it in c.nodes if it not in late]
    c.start("objects-0", "bank-b-1")
    go_on_from_the_copies(c)
    c.nodes += late
    c.start(*late)
    assert until(lambda: all_ready(c), 60)
    seen = []
    for away in "bank-b", "bank-b-1":
        c.kill(away, number=signal.SIGTERM)
        seen.append(fails())
        c.up(away)
    if seen != [["UNSETTLED"]] * 2 or state() != "STATE_PENDING":
        raise Broken(f"the trade is {state()}, and the replicas' final statements list {seen}")
    return "both replicas list what the resumed log has"


run(scenario)
