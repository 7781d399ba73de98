#!/usr/bin/env python3
"""docs/integrate/api.md: "Resume from the offset of the last batch that you have processed", and after OFFSET_ABANDONED, "follow again
from there. Whatever stands is told again" (R1, N91, N92).

Over 2,048 of a party's offers have deadlines within a time that the ledger gives up. A client follows again from the offset that it is
told. Its first batch ends at an offset within that time, and the same node then calls that offset abandoned, in a stream or a read. So a
client that reads at each batch's offset, as Python's does by itself, or that asks for one batch at a time, undoes and follows for ever.
A feed, gateway or `statement` meets it if its stream breaks or moves to the twin there.

Cause: an expiry has its deadline as its offset, even within an abandoned range, and a full page ends at its last change (`next_batch`,
called from crates/participant-node/src/service/updates.rs). CONTROL=1 makes 1,000 offers, which fit into one batch."""
import json
import os
import re
import shutil
import signal
import threading
import time

from harness import Broken, Cluster, run, until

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


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    count, first_deadline, made = 1000 if CONTROL else 2200, time.time() + 25, []

    def make(first):
        link = c.connect("bank-a")
        terms = {"party": "bank-a", "counterparty": "bank-b", "direction": "DIRECTION_DELIVER", "instrument": "XS1"}
        for n in range(first, count, 30):
            c.send(link, "bank-a", "make-offer", dict(terms, reference=f"R{n}", quantity=n + 1, settle_by=int(first_deadline * 1e6) + 100 * n))
            made.append("error" not in json.load(link.getresponse()))

    for n in range(30):
        threading.Thread(target=make, args=(n,), daemon=True).start()
    sleep_until(first_deadline - 3)
    assert sum(made) == count
    copy_disks(c)
    go_on_from_the_copies(c)
    after = shared = c.call("bank-a", "public-keys")["abandoned"][0]["after"]
    expired, refused = set(), []
    while len(expired) < count:
        link = c.connect("bank-a")
        c.send(link, "bank-a", "updates/stream", {"party": "bank-a", "after": after, "offers": True})
        batch = json.loads(link.getresponse().readline())
        link.close()
        if "error" not in batch:
            after = batch["offset"]
            expired |= {it["reference"] for it in batch["offers"] if it["state"] == "STATE_EXPIRED"}
            continue
        assert batch["error"]["code"] == "OFFSET_ABANDONED" and after != shared, batch
        refused.append(after)
        if len(refused) == 5:
            read = c.call("bank-a", "balances", party="bank-a", at={"at_least": after}).get("error", {}).get("code")
            raise Broken(f"five times the node gave a batch at {set(refused)} and then called that abandoned. A read there gets {read}")
        after, expired = batch["error"]["earliest_offset"], set()
    return "the client got past the lost time"


run(scenario)
