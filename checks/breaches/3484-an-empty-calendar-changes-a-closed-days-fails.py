#!/usr/bin/env python3
"""docs/integrate/dates.md: a day that has closed "stays as it was ... An empty list hides it, and keeps its statement" (R12, N124).

A business day closes before its date begins in UTC, as in the Far East, with a trade unsettled. Governance then sets the empty calendar,
and the fail vanishes from the day's final statement. No fault.

Cause: the empty list moves `settle_from` to its date's midnight in UTC, across the last close. `InstructionStatus::was_due` in
crates/ledger/src/instruction.rs takes the present `settle_from` for the past, since `note_due_date` keeps no row for the party's own date.
CONTROL=1 leaves out the empty calendar."""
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
    closed, following = day(1), day(2)
    set_calendar(c, (closed, now - 100, now + 7), (following, now + 1800, now + 3600))
    match(c, "--settle-from", closed, "--settle-within", "9d")
    assert time.time() < now + 7, "too slow"
    sleep_until(now + 9)
    before = fails(c, "buyer", closed)
    assert before[1]
    if not CONTROL:
        set_calendar(c)
    time.sleep(1)
    after = fails(c, "buyer", closed)
    if after != before:
        raise Broken(f"the final statement of {closed} had the fails {before[0]}, and now has {after[0]}")
    return "the closed day's fails are the same"


run(scenario)
