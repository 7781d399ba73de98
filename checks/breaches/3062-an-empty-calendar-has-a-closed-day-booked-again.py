#!/usr/bin/env python3
"""After an empty calendar, a payment is in the statements of two dates.

Promise (R12; docs/integrate/statements.md): "each statement opens with the balances that the last one closed with".
`govern set-calendar --help`: "Those that have closed stay".

Trigger: a day closes. Governance sets the empty calendar, which is always open, and then lists the days to come again.

Cause: `Calendar::followed_by` in crates/ledger/src/calendar/succession.rs forgets all closed days for an empty list.

CONTROL=1 leaves out the empty calendar.
"""
import json
import os
import time

from harness import Broken, Cluster, run

TODAY, TOMORROW = (time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * days)) for days in (0, 1))
CONTROL = os.environ.get("CONTROL")


def set_calendar(c, *days):
    """Each day is its date, its opening and its close, in seconds since 1970."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": listed}, file)
    said = c.cli("govern", "set-calendar", c.root + "/calendar.json")
    time.sleep(0.5)
    return said


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 1000)
    now = int(time.time())
    later = (TOMORROW, now + 7200, now + 9000)
    set_calendar(c, (TODAY, now - 60, now + 4), later)
    time.sleep(max(0, now + 6 - time.time()))
    assert "fund-a" in c.cli("statement", TODAY, "--as", "a", "--json")
    if not CONTROL:
        set_calendar(c)
    set_calendar(c, later)
    if "fund-a" in c.cli("statement", TOMORROW, "--as", "a", "--json"):
        raise Broken(f"the payment in the final statement of {TODAY} is booked again on {TOMORROW}")
    return "it is booked once"


run(scenario)
