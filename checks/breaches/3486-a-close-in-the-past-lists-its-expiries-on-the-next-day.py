#!/usr/bin/env python3
"""docs/integrate/statements.md: "A deadline at a day's close belongs to that day" (R12, N124).

Governance closes today at once, so the time that it lists has just passed when the change is sequenced. Each trade with a deadline at
today's close is then listed as UNSETTLED today, and again as a fail of tomorrow, as in bug 2702. No fault.

Cause: `moved_deadline` in crates/participant/src/core/instruction/dates.rs gives the change's offset, which `Statement::deadlines` counts
to the next date. CONTROL=1 lists a close that is three seconds ahead."""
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
    tomorrow = (day(1), now + 7200, now + 9000)
    set_calendar(c, (day(), now - 100, now + 3600), tomorrow)
    match(c, "--settle-from", day(), "--settle-by", day())
    time.sleep(2)
    try:
        set_calendar(c, (day(), now - 100, int(time.time()) + (3 if CONTROL else 0)), tomorrow)
    except AssertionError as refusal:
        assert "has passed" in str(refusal) and not CONTROL, refusal
        set_calendar(c, (day(), now - 100, int(time.time()) + 3), tomorrow)
    time.sleep(6)
    assert state(c, "buyer") == "STATE_EXPIRED"
    listed = [fails(c, "buyer", day(it))[0] for it in (0, 1)]
    if listed != [["EXPIRED"], []]:
        raise Broken(f"the fails of today and tomorrow are {listed}")
    return "it is a fail of today only"


run(scenario)
