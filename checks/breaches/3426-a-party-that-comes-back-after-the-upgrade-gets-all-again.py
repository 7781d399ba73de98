#!/usr/bin/env python3
"""docs/integrate/iso20022.md: a message "that is repeated keeps its `BizMsgIdr` and has `PssblDplct`", and "A party that a new token adds, or
brings back, gets all that it has missed" (D21, D23, D25).

A gateway of format 5 serves two parties. The new build first runs on a token that lacks one of them, while a day closes, and then on one
that has it again. That party gets its old camt.054 again without the mark, and never gets the day's statements or GAPS.
Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: the old state has no table `parties`, so `serve_only` in crates/iso20022/src/reports/latecomers.rs takes the party for one that
was never served. Such a party's stream is reported from zero as new, and it gets no statements. CONTROL=1 first runs on the whole token."""
import json
import os
import re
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


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def write_profile(c, path, node, *words):
    """The node's profile, with a new token for these parties."""
    token = json.loads(c.cli("token", f"{c.dir}/nodes/{node}/node.toml", *words, "--json"))["token"]
    text = Path(f"{c.dir}/clients/participants/{node}.toml").read_text()
    with open(path + ".new", "w") as file:
        file.write(re.sub('(?m)^token = ".*"', f'token = "{token}"', text))
    os.rename(path + ".new", path)
    return token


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
    harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.cli("govern", "add-party", "fund-a", "--host", "bank-a")
    c.cli("mandate", "grant", "central-bank", "EUR", "--limit", "500", "--as", "fund-a")
    profile, both = c.dir + "/clients/participants/gateway.toml", ["--act", "bank-a", "--act", "fund-a"]
    write_profile(c, profile, "bank-a", *both)
    gateway = Gateway(c, "bank-a", "--all", "--profile", profile)
    c.cli("issue", "500", "EUR", "--to", "fund-a", "--as", "central-bank")
    assert until(lambda: gateway.got("camt.054", party="fund-a"), 20)
    gateway.stop()
    gateway.empty()
    upgrade(c)
    if CONTROL:
        gateway.start(), gateway.stop()
    write_profile(c, profile, "bank-a", *both[:2])
    gateway.start()
    now = time.time()
    set_calendar(c, (day(), now - 100, now + 4), (day(1), now + 4, now + 7200))
    assert until(lambda: gateway.got("semt.002", party="bank-a"), 20)
    gateway.stop()
    write_profile(c, profile, "bank-a", *both)
    gateway.start()
    is_stated = until(lambda: gateway.got("camt.053", party="fund-a"), 10)
    unmarked = [it for it in gateway.got("camt.054", party="fund-a") if "PssblDplct" not in it]
    if unmarked or not is_stated:
        raise Broken(f"fund-a got {len(unmarked)} old camt.054 again without PssblDplct, and {int(is_stated)} camt.053 for the day that it missed")
    return "fund-a got what it had missed"


run(scenario)
