#!/usr/bin/env python3
"""`harbourline offer --help`: "The same command is safe to repeat." docs/integrate/offers.md: a repeat "answers with the offer as it stands".

A seller offers bonds for tomorrow. Governance then makes tomorrow a holiday, so the offer rolls over to the next business day. The
seller's job runs the same command again, as after a crash, and is told INVALID_REQUEST and which day to give instead. The first offer
stands all the same, so a seller that follows the advice under a new reference has offered twice.

Cause: `When::span` in crates/harbourline/src/calls/dates.rs fails on the date before the node has been asked for the reference.
`instruct` shares it, and Python's `span_of` has the same rule. CONTROL=1 keeps the day."""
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
    return c.cli("govern", "set-calendar", c.root + "/calendar.json", check=False)


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    now = int(time.time())
    days = [(day(ahead), now + 86400 * ahead - 100, now + 86400 * ahead + 3600) for ahead in range(3)]
    assert "error[" not in set_calendar(c, *days)
    assert until(lambda: c.call("bank-b", "calendar")["days"], 5)
    words = ["offer", "deliver", "10", "XS1", "--to", "bank-a", "--reference", "S", "--settle-from", day(1), "--settle-by", day(2), "--as", "bank-b"]
    c.cli(*words)
    assert "error[" not in set_calendar(c, *(days if CONTROL else days[::2]))
    time.sleep(1)
    said = c.cli(*words, check=False)
    assert c.call("bank-b", "offer", party="bank-b", reference="S")["state"] == "STATE_UNMATCHED"
    if "error[" in said:
        raise Broken("the offer stands, and its repeat got " + said.splitlines()[0])
    return "the repeat shows the offer"


run(scenario)
