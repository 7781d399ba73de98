#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Each date's close brings semt.002, semt.017 and camt.053" (D25, N134). docs/integrate/dates.md: "An
empty list forgets a rehearsal".

Governance rehearses a later date, forgets that by an empty list, and lists the real days. The gateway then sends no statement for any
real day up to the rehearsed date, and no admi.007, even after a restart. `harbourline statement` has them as final. No fault.

Cause: `report_batches` in crates/iso20022/src/reports.rs passes over every date up to `closed_date`, which still is the rehearsal's.
CONTROL=1 ends the rehearsal before its day has closed."""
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
    set_calendar(c, (day(5), now - 5, now + (3600 if CONTROL else 3)))
    assert CONTROL or until(lambda: gateway.got("semt.018"), 15)
    set_calendar(c)
    gateway.stop()
    gateway.empty()
    gateway.start()
    close = int(time.time()) + 6
    set_calendar(c, (day(), now - 5, close), (day(1), close + 3600, close + 7200))
    c.fund("bank-a", 100)
    sleep_until(close + 1)
    statement = json.loads(c.cli("statement", day(), "--json", "--as", "bank-a"))
    assert statement["final"] and statement["movements"], statement
    if not until(lambda: gateway.got("camt.053"), 10):
        raise Broken(f"the day has closed with a payment, and the outbox has only {[it.name[-12:-4] for it in gateway.folder.glob('outbox/*.xml')]}")
    return "the close brought its statements"


run(scenario)
