#!/usr/bin/env python3
"""docs/integrate/dates.md: a deadline at a day's close "follows the close", as far as its party gave it.

Both sides give tomorrow's close. Governance shortens tomorrow, then drops it, and then lists it again with its first hours. The deadline
stays at the withdrawn close, and the trade expires there, while its day is open. No fault.

Cause: `note_closes` in crates/participant/src/state/openings.rs moves a close only if the calendar just before lists that date.
CONTROL=1 does not drop the day in between."""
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

    def list_tomorrow(*hours):
        set_calendar(c, (day(), now - 100, now + 16), *[(day(1), *it) for it in hours], (day(2), now + 7200, now + 9000))

    list_tomorrow((now + 16, now + 3600))
    match(c, "--settle-from", day(1), "--settle-by", day(1))
    list_tomorrow((now + 16, now + 20))
    if not CONTROL:
        list_tomorrow()
    list_tomorrow((now + 16, now + 3600))
    assert time.time() < now + 16, "too slow"
    sleep_until(now + 22)
    c.fund("seller", 100, "XS1", "registrar")
    if not until(lambda: state(c, "buyer") == "STATE_SETTLED", 10):
        raise Broken(f"the buyer shows {state(c, 'buyer')}, an hour before the close that both sides gave")
    return "the trade has settled"


run(scenario)
