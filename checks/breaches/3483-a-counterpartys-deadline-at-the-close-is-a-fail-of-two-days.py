#!/usr/bin/env python3
"""docs/integrate/statements.md: "A deadline at a day's close belongs to that day", and dates.md: "the earliest of their deadlines" counts (R12, N124).

This is what the fix of 2702 has left. The seller's deadline is today's close, and the buyer's is tomorrow's. The trade ends at today's close.
The seller's statements list it once, as EXPIRED today. The buyer's list it as UNSETTLED today, and again as a fail of tomorrow. No fault.

Cause: `deadline` in crates/harbourline/src/commands/reading/statement/fails.rs is only the party's own. CONTROL=1 leaves both deadlines today."""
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


def fails(c, party, date):
    statement = json.loads(c.cli("statement", date, "--json", "--as", party))
    return [it["reason"] for it in statement["fails"]], statement["final"]


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    now = int(time.time())
    set_calendar(c, (day(), now - 100, now + 7), (day(1), now + 9, now + 3600))
    match(c, "--settle-from", day(), "--settle-by", day())
    if not CONTROL:
        c.cli("offers", "amend", "R", "--settle-by", day(1), "--as", "buyer")
    sleep_until(now + 12)
    assert state(c, "buyer") == state(c, "seller") == "STATE_EXPIRED"
    seller, buyer = ([fails(c, party, day(it))[0] for it in (0, 1)] for party in ("seller", "buyer"))
    if seller != buyer:
        raise Broken(f"for today and tomorrow the seller's fails are {seller}, and the buyer's {buyer}")
    return f"both sides list {seller}"


run(scenario)
