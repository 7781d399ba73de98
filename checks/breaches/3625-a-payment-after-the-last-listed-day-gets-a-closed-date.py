#!/usr/bin/env python3
"""docs/integrate/statements.md: "A date runs from the close of the business day before it to its own close" (R12, D23, D25).

The calendar's last day closes, a payment without a date commits, and governance then lists the next day. The camt.054 gives the payment
the value date of the closed day, whose final camt.053 lacks it. The next camt.053 gives it another value date. No fault.

Cause: `date_at` in crates/ledger/src/calendar/dates.rs falls back to the day in UTC after the last close, although that date has closed.
It allows for this only in a lifted calendar. `FctvSttlmDt` comes from there too. CONTROL=1 lists the next day in time."""
import json
import os
import re
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


class Gateway:
    def __init__(self, c, name, *words):
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, Path(f"{c.root}/gateway-{name}"), 0
        self.words = words or ("--as", name, "--accept-gaps")
        os.makedirs(self.folder / "inbox")
        self.start()

    def start(self):
        with open(f"{self.folder}.log", "w") as log:
            words = [harness.BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def stop(self):
        time.sleep(2.5)  # Its outbox is synced by then.
        self.c.kill(self.name, number=signal.SIGTERM)

    def log(self):
        return Path(f"{self.folder}.log").read_text()

    def put(self, text):
        self.count += 1
        (self.folder / "draft").write_text(text)
        os.rename(self.folder / "draft", self.folder / f"inbox/{self.count:06d}.xml")

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        found = (it.read_text() for it in sorted((self.folder / "outbox" / party).glob(f"*{kind}.xml")))
        return [text for text in found if all(it in text for it in texts)]

    def empty(self):
        for file in (self.folder / "outbox").rglob("*.xml"):
            file.unlink()


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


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
