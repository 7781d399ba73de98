#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Each date's close brings semt.002, semt.017 and camt.053" (D25, N134). docs/integrate/dates.md: "An
empty list forgets a rehearsal".

Governance rehearses a date, forgets that by an empty list, and lists the same date again. It closes with a payment, and the gateway sends
no statement, so the rehearsal's stays the last word on that date. No fault.

Cause: `closes_to_state` in crates/iso20022/src/reports.rs passes over a date that equals `closed_date`, although it closes after
`closed_at` (3621). CONTROL=1 rehearses another date."""
import json
import os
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


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    gateway, now = Gateway(c, "bank-a"), int(time.time())
    set_calendar(c, (day(3 if CONTROL else 2), now - 5, now + 4))
    assert until(lambda: gateway.got("semt.018"), 15)
    set_calendar(c)
    now = int(time.time())
    set_calendar(c, (day(2), now, now + 8))
    c.fund("bank-a", 100)
    sleep_until(now + 9)
    statement = json.loads(c.cli("statement", day(2), "--json", "--as", "bank-a"))
    assert statement["final"] and statement["movements"], statement
    if not until(lambda: gateway.got("camt.053"), 10):
        raise Broken("the day has closed with a payment, and no camt.053 has come")
    return "the close brought its statements"


run(scenario)
