#!/usr/bin/env python3
"""docs/integrate/dates.md: a day that has closed "stays as it was, whether it is listed again or not". recovery.md: a lost log gets each change back.

A payment settles today, and is archived. The object store goes away, today closes, and governance lists the coming days, as it may each evening.
The sequencers' disks are lost, and `resume-log` makes that change again. Today is then no business day: it has no statement, and its
payment, which was never lost, is in tomorrow's.

Cause: `listed_at` in crates/participant/src/core/instruction/dates.rs, from the fix of 3241, counts each replayed calendar as of the start of
the loss, and not as of when it was first sequenced. Today had not closed by then, so `Calendar::followed_by` drops it.
CONTROL=1 has the same loss, with today in the second list too."""
import json
import os
import re
import time
from pathlib import Path

from harness import Broken, Cluster, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def scenario():
    c = Cluster({"central-bank": 1, "a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=4)
    c.up()

    def shown():
        dates = [it["date"] for it in json.loads(c.cli("calendar", "--json", "--as", "a"))["days"]]
        paid_on = [it for it in (day(), day(1)) if "fund-a" in c.cli("statement", it, "--json", "--as", "a", check=False)]
        return f"the calendar lists {dates}, and the payment is in the statement of {paid_on}"

    def is_back(node):
        c.start(*[it for it in c.nodes if c.processes[it].poll() is not None])  # As `harbourline run` does.
        time.sleep(0.3)
        return "LOG_ABANDONED" in c.log(node) and c.health(node)["ready"]

    now = int(time.time())
    today, coming = (day(), now - 100, now + 10), [(day(n), now + 7200 * n, now + 7200 * n + 3600) for n in (1, 2)]
    set_calendar(c, today, coming[0])
    c.fund("a", 1000)
    time.sleep(4)
    c.kill("objects-0")
    assert time.time() < now + 10, "too slow"
    time.sleep(now + 12 - time.time())
    set_calendar(c, *([today] if os.environ.get("CONTROL") else []), *coming)
    time.sleep(1)
    before = shown()
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.up("objects-0")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(it).get("alarms", ()) for it in SEQUENCERS), 60)
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(lambda: all(is_back(it) for it in ("central-bank", "a")), 60)
    assert c.balance("a") == 1000
    if shown() != before:
        raise Broken(f"before the loss {before}. Now {shown()}")
    return before


run(scenario)
