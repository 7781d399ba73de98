#!/usr/bin/env python3
"""docs/integrate/dates.md: a deadline at a day's close "follows the close", as far as its party gave it. And U1: killing or restarting a node
"may cost time, but never a right answer".

This is what the fix of 3060 has left. Both sides give today's close, an hour away. Governance brings the close forward, and puts it back in
good time. The seller's node is down from before that until after the withdrawn time. The buyer's node ends the trade as EXPIRED at the
withdrawn time, an hour before either deadline, and it never settles, although it is funded and both nodes are up.

Cause: the seller's node has alleged the cut deadline. `move_allegement` in crates/participant/src/core/instruction/dates.rs moves only an
allegement's date, and not its term, so the buyer's node depends on a new allegement. CONTROL=1 has the same outage without the two changes."""
import json
import os
import time
from pathlib import Path

from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def state(c, party):
    return c.call(party, "offer", party=party, reference="R")["state"]


def match(c, *terms):
    """The seller has no bonds, so the trade waits."""
    c.cli("offer", "deliver", "100", "XS1", "--to", "buyer", "--reference", "R", *terms, "--as", "seller")
    c.cli("offer", "receive", "100", "XS1", "--from", "seller", "--reference", "R", *terms, "--as", "buyer")
    assert until(lambda: state(c, "buyer") == state(c, "seller") == "STATE_PENDING", 5)


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    now = int(time.time())
    c.grant("seller", "registrar", "XS1")
    set_calendar(c, (day(), now - 100, now + 3600))
    match(c, "--settle-from", day(), "--settle-by", day())
    cut = int(time.time()) + 10
    set_calendar(c, (day(), now - 100, now + 3600 if CONTROL else cut))
    time.sleep(2)
    c.kill("seller")
    set_calendar(c, (day(), now - 100, now + 3600))
    assert time.time() < cut - 2, "too slow"
    sleep_until(cut + 4)
    c.up("seller")
    c.fund("seller", 100, "XS1", "registrar")
    if not until(lambda: state(c, "buyer") == "STATE_SETTLED", 20):
        left = int(c.call("buyer", "offer", party="buyer", reference="R")["settle_by"]) // 10**6 - int(time.time())
        raise Broken(f"the buyer shows {state(c, 'buyer')} and the seller {state(c, 'seller')}, {left} s before the deadline")
    return "the trade has settled"


run(scenario)
