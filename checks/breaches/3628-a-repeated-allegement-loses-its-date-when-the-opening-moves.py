#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a repeated message keeps its id and its content (D21). docs/integrate/dates.md: "Any offset at which a
day has opened counts as that date" (N58).

An offer is alleged for tomorrow, governance moves tomorrow's opening, and the gateway loses its state. It repeats the sese.028 under
the same id, but with the old opening as a time in place of the date.

Cause: `settlement_date` in crates/iso20022/src/write/xml.rs knows only the present calendar's openings. CONTROL=1 moves nothing."""
import json
import os
import re
import shutil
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
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    gateway, now = Gateway(c, "bank-a"), int(time.time())
    today = (day(), now - 100, now + 3600)
    set_calendar(c, today, (day(1), now + 7200, now + 20000))
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", "--reference", "R", "--settle-from", day(1), "--settle-by", day(1), "--as", "bank-b")

    def first():
        assert until(lambda: gateway.got("sese.028"), 10)
        return re.search("<BizMsgIdr>(.*?)<.*<SttlmDt>(.*)</SttlmDt>", gateway.got("sese.028")[0], re.DOTALL).groups()

    before = first()
    set_calendar(c, today, (day(1), now + (7200 if CONTROL else 9000), now + 20000))
    gateway.stop()
    gateway.empty()
    shutil.rmtree(gateway.folder / "state")
    gateway.start()
    if first() != before:
        raise Broken(f"{before} is repeated as {first()}")
    return "the repeat is the same"


run(scenario)
