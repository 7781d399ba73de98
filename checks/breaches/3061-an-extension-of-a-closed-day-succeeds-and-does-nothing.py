#!/usr/bin/env python3
"""`govern set-calendar` confirms the extension of a day, and no node extends it.

Promise (N47, I45; docs/integrate/dates.md): a new calendar counts from its own offset. A change to a day that has closed is
otherwise refused with "has closed, and its statements are final".

Trigger: a day closes. Governance lists only the days to come, and then lists the closed day again with a later close.

Cause: `Governance::set_calendar` in crates/cluster/src/governance/calendar.rs looks for closed days in the last list
(`Change::SetCalendar` in crates/seal/src/change.rs), while the nodes keep them all, and drop the day in `Calendar::followed_by`.

CONTROL=1 leaves out the list that lacks the closed day.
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
    time.sleep(max(0, now + 5 - time.time()))
    if not CONTROL:
        set_calendar(c, later)
    try:
        said = set_calendar(c, (TODAY, now - 60, now + 3600), later)
    except AssertionError as refusal:
        assert "has closed" in str(refusal), refusal
        return "the extension was refused"
    time.sleep(2)
    if str((now + 3600) * 10**6) not in json.dumps(c.call("a", "calendar")):
        raise Broken(f"the command succeeded with {said.strip()!r}, and the day stays closed")
    return "the day was extended"


run(scenario)
