#!/usr/bin/env python3
"""docs/integrate/statements.md: "A date runs from the close of the business day before it to its own close" (R12, D23, D25).

The calendar's last day closes, a payment without a date commits, and governance then lists the next day. The camt.054 gives the payment
the value date of the closed day, whose final camt.053 lacks it. The next camt.053 gives it another value date. No fault.

Cause: `date_at` in crates/ledger/src/calendar/dates.rs falls back to the day in UTC after the last close, although that date has closed.
It allows for this only in a lifted calendar. `FctvSttlmDt` comes from there too. CONTROL=1 lists the next day in time."""
import os
import re
import time

from days import day, set_calendar
from gateway import Gateway
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    gateway, now = Gateway(c, "bank-a"), int(time.time())
    days = [(day(), now - 5, now + 3), (day(1), now + 10, now + 12)]
    set_calendar(c, *days[: 1 + CONTROL])
    assert until(lambda: gateway.got("semt.018"), 10)
    c.fund("bank-a", 100)
    assert until(lambda: gateway.got("camt.054"), 5)
    set_calendar(c, *days)
    assert until(lambda: gateway.got("camt.053", "<Ntry>"), 20)
    dates = [re.search("<ValDt><Dt>(.{10})", gateway.got(kind, "<Ntry>")[0]).group(1) for kind in ("camt.054", "camt.053")]
    if dates[0] != dates[1]:
        raise Broken(f"the payment's value date is the closed {dates[0]} in its camt.054, and {dates[1]} in its camt.053")
    return "both give one value date"


run(scenario)
