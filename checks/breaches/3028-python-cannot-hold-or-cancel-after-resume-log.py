#!/usr/bin/env python3
"""docs/integrate/api.md: only "a call that names one of" the abandoned offsets fails with OFFSET_ABANDONED, apart from "the Rust client's
reads". clients.md: "Make one client for each party, and keep it." (K1, N11, E1)

A Python program has an open offer, and reads its balance in seconds that the ledger later gives up. It loses nothing by that. Afterwards
it tries to hold the offer, and to cancel it, and names no offset. Every try fails with OFFSET_ABANDONED, whose advice is to "ask from
that one", but neither method takes an offset. The buyer then makes its offer, and the bonds leave.

Cause: `_ask` in clients/python/harbourline/client.py puts `_seen` into `min_offset` of cancellations and amendments too, and nothing
lowers `_seen` after OFFSET_ABANDONED. Only some other call that names no offset moves it on.
CONTROL=1 takes a new client after the loss. Run it from the project's root."""
import os
import re
import shutil
import signal
import sys
import time

from harness import FAR, Broken, Cluster, leg, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


CONTROL = bool(os.environ.get("CONTROL"))


def copy_disks(c):
    c.send_signal(signal.SIGSTOP, *SEQUENCERS)
    time.sleep(0.2)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.dir}/nodes/{node}/data", f"{c.root}/{node}-old")
    c.send_signal(signal.SIGCONT, *SEQUENCERS)
    time.sleep(3)


def go_on_from_the_copies(c):
    def all_ready():
        c.start(*[node for node in c.nodes if c.processes[node].poll() is not None])  # As `harbourline run` does.
        return all(c.health(node)["ready"] for node in c.nodes)

    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for node in SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30), "the old disks were not noticed"
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert until(all_ready, 60), "the ledger did not go on"


def scenario():
    sys.path.insert(0, "clients/python")
    from harbourline import Client, Problem

    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 1000, "XS1", "registrar")
    seller = Client.from_profile(c.dir + "/clients/bank-b.toml")
    seller.make_offer("S-1", "deliver", "bank-a", "XS1", 100, settle_by=FAR)
    time.sleep(1)
    copy_disks(c)
    c.settle("registrar", "lost", leg("registrar", "registrar", 1, "XS1", kind="KIND_ISSUE"))
    seller.balances()
    time.sleep(1)
    go_on_from_the_copies(c)
    if CONTROL:
        seller = Client.from_profile(c.dir + "/clients/bank-b.toml")
    codes = []
    for attempt in range(10):
        try:
            seller.cancel_offer("S-1") if attempt % 2 else seller.amend_offer("S-1", hold=True)
            return "the offer was held or cancelled"
        except Problem as problem:
            codes.append(problem.code)
        time.sleep(0.5)
    Client.from_profile(c.dir + "/clients/bank-a.toml").make_offer("P-1", "receive", "bank-b", "XS1", 100, settle_by=FAR, wait=True)
    raise Broken("five holds and five cancellations failed with {}, and {} bonds then left".format(set(codes), c.balance("bank-a", "XS1")))


run(scenario)
