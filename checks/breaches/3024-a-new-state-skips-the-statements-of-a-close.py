#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Each date's close brings semt.002, semt.017 and camt.053", and without its folder `state` the gateway only
"loses the requests that it had not answered, and repeats what the node's history has" (D25, N134, N140).

A gateway's disk fails before the close, and it is started on a new one after the close. It repeats the day's camt.054, since the node has
all of its history. The day's statements never come, and no admi.007 says that they are missing.

Cause: `report_batches` in crates/iso20022/src/reports.rs orders statements only for dates that close after `doubted_through`, which is the
offset at which the new state began. CONTROL=1 keeps the state over the same outage."""
import json
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))


class Gateway:
    def __init__(self, c, name, *words):
        self.c, self.name, self.folder, self.count = c, "gateway-" + name, f"{c.root}/gateway-{name}", 0
        self.words = words or ("--as", name)
        os.makedirs(self.folder + "/inbox")
        self.start()

    def start(self, *more):
        with open(self.folder + ".log", "w") as log:
            words = [BINARY, "iso20022", self.folder, "--dir", self.c.dir, *self.words, *more]
            self.process = self.c.processes[self.name] = subprocess.Popen(words, stdout=log, stderr=log)
        assert until(lambda: "is running" in self.log(), 30), self.log()

    def log(self):
        return Path(self.folder + ".log").read_text()

    def put(self, text, name=None):
        self.count += 1
        with open(self.folder + "/draft", "w") as file:
            file.write(text)
        os.rename(self.folder + "/draft", "{}/inbox/{}".format(self.folder, name or f"{self.count:06}.xml"))

    def got(self, kind, *texts, party=""):
        """The outbox's messages of a kind that have all of these texts, in the order of their names."""
        folder = f"{self.folder}/outbox/{party}/"
        names = sorted(name for name in (os.listdir(folder) if os.path.isdir(folder) else []) if name.endswith(kind + ".xml"))
        return [text for text in (Path(folder + name).read_text() for name in names) if all(it in text for it in texts)]


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    gateway, now = Gateway(c, "bank-a"), time.time()
    set_calendar(c, (day(), now - 100, now + 7), (day(1), now + 7, now + 7200))
    c.fund("bank-a", 1000)
    assert until(lambda: gateway.got("camt.054"), 4)
    c.kill(gateway.name)
    assert time.time() < now + 7, "too slow"
    if not CONTROL:
        shutil.rmtree(gateway.folder + "/state")
    time.sleep(now + 9 - time.time())
    gateway.start()
    if not until(lambda: gateway.got("camt.053") or gateway.got("admi.007"), 15):
        raise Broken("the close brought no statement and no admi.007, although {} camt.054 was repeated".format(len(gateway.got("camt.054", "PssblDplct"))))
    return "the close brought its statements"


run(scenario)
