#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on: `resume-log` makes lost changes of governance again first, before any trade. (N148, G15)

The sequencers are still of format 5, and the governor has the new program. While the object store is away, governance adds 200,000
instruments and suspends a party. The sequencers' disks are lost, and the log is resumed. The suspended party's payments commit for a
while, and the command says that all changes are back. With the program of format 5, the log stayed halted (2103).

Cause: `replays` in crates/cluster/src/governance/orders.rs sends several `Request::Replay`, with no check of the replica's version. One of
format 5 keeps only the last, none of whose changes follows on from its log. So it opens for trades, and `restore` sends them afterwards.

$FORMAT_5_HARBOURLINE names the binary of format 5. With CONTROL=1 there are 2,000 instruments, which fit in one request."""
import contextlib
import itertools
import os
import re
import signal
import threading
import time

import harness
from harness import Broken, Cluster, leg, outcome, run, until

ROWS = 2_000 if os.environ.get("CONTROL") == "1" else 200_000
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]
MEMBERS = ["bank-a", "central-bank"]


def scenario() -> str:
    new, harness.BINARY = harness.BINARY, os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "bank-a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    c.grant("central-bank", "bank-a", "EUR")
    c.send_signal(signal.SIGSTOP, *MEMBERS)
    time.sleep(4)
    c.kill("objects-0")
    with open(c.root + "/securities.csv", "w") as file:
        file.write("name,kind,issuer\n" + "".join(f"BOND-SERIES-{n:07d},bond,central-bank\n" for n in range(ROWS)))
    c.cli("govern", "add-instruments", file.name)
    c.cli("govern", "suspend", "--party", "bank-a")
    c.kill(*SEQUENCERS, *MEMBERS)
    c.wipe(*SEQUENCERS)
    c.up("objects-0")
    c.start(*SEQUENCERS, *MEMBERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 60)
    numbers = itertools.count()
    outcomes: list[str] = []

    def pay() -> None:
        while True:
            with contextlib.suppress(Exception):
                outcomes.append(outcome(c.submit("bank-a", f"t{next(numbers)}", leg("bank-a", "central-bank", 1))))
            time.sleep(0.03)

    def is_suspended() -> bool:
        c.start(*[node for node, process in c.processes.items() if process.poll() is not None])
        return "ABORTED SUSPENDED" in outcomes

    for _ in range(3):
        threading.Thread(target=pay, daemon=True).start()
    harness.BINARY = new
    named = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    assert named, "resume-log named no offset"
    said = c.cli("govern", "resume-log", "--lost-after", named.group(1), check=False)
    if "VERSION_MISMATCH" in said:
        return "the command asked for newer sequencers"
    assert until(is_suspended, 60), said
    if paid := outcomes.count("COMMITTED"):
        raise Broken(f"the suspended party made {paid} payments. resume-log said: {said.splitlines()[-1]}")
    return "the suspension was back before any trade"


run(scenario)
