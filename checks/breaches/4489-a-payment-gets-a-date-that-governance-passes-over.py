#!/usr/bin/env python3
"""docs/integrate/statements.md: "A date runs from the close of the business day before it to its own close". This is what the fix of 3625 leaves.

The calendar's last day closes, and a payment commits. Governance then lists the day after tomorrow as the next. The payment's camt.054 has tomorrow as
its value date, which is no business day, and its camt.053 has another.

Cause: after the last close, `date_at` (ledger/src/calendar/dates.rs) can only guess the next date. CONTROL=1 lists tomorrow."""
import os
import re
import time

from days import day, set_calendar
from gateway import Gateway
from harness import Broken, Cluster, run, until


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    gateway, now = Gateway(c, "bank-a"), int(time.time())
    today = (day(), now - 5, now + 3)
    set_calendar(c, today)
    assert until(lambda: gateway.got("semt.018"), 20)
    c.fund("bank-a", 100)
    assert until(lambda: gateway.got("camt.054"), 20)
    now = int(time.time())
    set_calendar(c, today, (day(1 if os.environ.get("CONTROL") else 2), now + 4, now + 6))
    assert until(lambda: gateway.got("camt.053", "<Ntry>"), 30)
    dates = [re.search("<ValDt><Dt>(.{10})", gateway.got(kind, "<Ntry>")[0]).group(1) for kind in ("camt.054", "camt.053")]
    if dates[0] != dates[1]:
        raise Broken(f"the payment's value date is {dates[0]} in its camt.054, and {dates[1]} in its camt.053")
    return "both give one value date"


run(scenario)
