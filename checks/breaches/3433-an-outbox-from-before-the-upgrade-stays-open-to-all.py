#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Only the gateway's user can read the outbox ... Other users never get in" (bug 2401).

A gateway of format 5 has made its outbox under the umask 022. Under the new build all users can still list it and read its earlier
messages, and its group can read the new ones too. Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: `Gateway::run` in crates/iso20022/src/lib.rs sets the mode only of an outbox that it creates. CONTROL=1 uses the new build throughout."""
import os
import signal
import subprocess
import time
from pathlib import Path

import harness
from harness import BINARY, Broken, Cluster, leg, run, until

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


def upgrade(c):
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = BINARY
    c.up()
    c.cli("govern", "upgrade")


def scenario():
    os.umask(0o022)
    harness.BINARY = BINARY if CONTROL else os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    gateway = Gateway(c, "bank-a")
    c.fund("bank-a", 1000)
    assert until(lambda: gateway.got("camt.054"), 20)
    gateway.stop()
    upgrade(c)
    gateway.start()
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 1, kind="KIND_ISSUE"))
    assert until(lambda: len(gateway.got("camt.054")) == 2, 20)
    outbox = gateway.folder / "outbox"
    modes = [it.stat().st_mode & 0o777 for it in (gateway.folder, outbox, *sorted(outbox.glob("*.xml")))]
    if all(it & 0o007 for it in modes[:2]):
        raise Broken("the folder, its outbox, an old message and a new one have the modes " + ", ".join(f"{it:o}" for it in modes))
    return "other users are kept out"


run(scenario)
