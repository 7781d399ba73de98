#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a message "that is repeated keeps its `BizMsgIdr` and has `PssblDplct`, so drop ids that you have seen" (D21, N140).

A gateway of format 5 sends a day's statements. After the upgrade it loses its state, and repeats them under other ids. So a bank that
drops the ids that it has seen takes the day's camt.053 twice. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: an id hashes `asked_at`, which was the end of a batch of the stream, and is now the close (`add_close` in
crates/iso20022/src/reports.rs). A new state now repeats the closes from before the upgrade too. CONTROL=1 uses the new build throughout."""
import json
import os
import re
import shutil
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import BINARY, Broken, Cluster, run, until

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


def field(text, *path):
    """The text of the first element at the end of that path of names."""
    return re.search(".*?".join(f"<{name}[ >]" for name in path[:-1]) + f".*?<{path[-1]}(?: [^>]*)?>([^<]*)", text, re.DOTALL).group(1)


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def upgrade(c):
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    c.cli("govern", "upgrade")


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": int(opens * 1e6), "cash_cut_off": int(closes * 1e6), "closes_at": int(closes * 1e6)} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def scenario():
    harness.BINARY = BINARY if CONTROL else os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    gateway = Gateway(c, "bank-a")
    c.fund("bank-a", 1000)
    now = time.time()
    set_calendar(c, (day(), now - 100, now + 4), (day(1), now + 4, now + 7200))

    def ids():
        assert until(lambda: gateway.got("camt.053"), 20)
        return [field(it, "BizMsgIdr") for kind in ("camt.053", "camt.054") for it in gateway.got(kind)]

    first = ids()
    gateway.stop()
    gateway.empty()
    upgrade(c)
    shutil.rmtree(gateway.folder / "state")
    gateway.start()
    if ids() != first:
        raise Broken(f"the camt.053 and camt.054 had the ids {first}, and are repeated as {ids()}")
    return "the ids are the same"


run(scenario)
