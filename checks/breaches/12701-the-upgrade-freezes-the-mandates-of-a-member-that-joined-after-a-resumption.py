#!/usr/bin/env python3
"""O44; docs/operate/upgrade.md: "Open instructions, offers, holds, dates and mandates keep their meaning."

Trigger: a ledger is resumed under format 6 with every node running, and upgraded to format 7. Only then is bank-d admitted. It grants a mandate, which
pays. The ledger is upgraded to format 8, and the mandate no longer pays, although bank-d has missed nothing. CONTROL=1 leaves out the resumption.
ADMIT=6 admits bank-d under format 6, after the resumption.

Cause: crates/participant/src/legacy/repetitions.rs, `unaccounted_loss`, takes every abandoned history that the member has not closed for one that it
missed. A member that was admitted later never closes it, and cannot have lost anything in it."""
import os
import re
import signal
import time

from disaster import copy_disks, go_on_from_the_copies
from harness import Broken, Cluster, leg, outcome, run
from releases import release


def scenario() -> str:
    def admit() -> None:
        c.cli("govern", "admit", "bank-d", "--parties", "bank-d")
        with open(c.dir + "/clients/bank-d.toml") as profile:
            c.api_at["bank-d"] = re.findall(r'"(.*?)"', re.search(r"endpoints = .*", profile.read()).group())
        with open(c.dir + "/nodes/bank-d/node.pid") as pid:  # The command has started it.
            os.kill(int(pid.read().split()[0]), signal.SIGTERM)
        time.sleep(3)
        c.nodes.append("bank-d")
        c.up("bank-d")

    def upgrade() -> str:
        time.sleep(3)
        c.kill(*list(c.processes), number=signal.SIGTERM)
        c.up()
        return c.cli("govern", "upgrade")

    with release(6):
        c = Cluster({"central-bank": 1, "bank-b": 1}, "backup_interval_ms = 1000", sequencers=4)
        c.up()
        c.fund("bank-b", 1000)
        if not os.environ.get("CONTROL"):
            copy_disks(c)
            go_on_from_the_copies(c)
        if os.environ.get("ADMIT") == "6":
            admit()
    with release(7):
        upgrade()
        if "bank-d" not in c.nodes:
            admit()
        c.fund("bank-d", 1000)
        c.grant("bank-d", "bank-b", "EUR")
        c.settle("bank-b", "before", leg("bank-d", "bank-b", 1))
    said = upgrade()
    time.sleep(3)
    if (end := outcome(c.submit("bank-b", "after", leg("bank-d", "bank-b", 1)))) != "COMMITTED":
        status = c.cli("status", check=False).splitlines()[-1]
        raise Broken(f"after the upgrade, a payment under the mandate of a member that missed nothing is {end}. The upgrade said {said.strip()!r}, and `status` says {status!r}")
    return "the mandate still pays"


run(scenario)
