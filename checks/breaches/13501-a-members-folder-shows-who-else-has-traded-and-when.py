#!/usr/bin/env python3
"""README.md and SECURITY.md: a member that has no part in a trade learns nothing of it.

The members run on one machine. bank-a and later bank-d pay bank-b. bank-c has no part in either, and its node has been stopped.
A file in bank-c's own data folder, which goes with any copy of that folder, names each payer's member number beside the time of its trade. With CONTROL=1
the nodes are not given a folder for boards.

Cause: `data/told-board` was one inode for all members. A member's slots lie at its number, and it writes them when it tells a client of a change."""
import glob
import os
import signal
import time

from harness import Broken, Cluster, leg, run

PAYERS = ["bank-a", "bank-d"]


def scenario() -> str:
    c = Cluster(dict.fromkeys(["central-bank", "bank-a", "bank-b", "bank-c", "bank-d"], 1), sequencers=4)
    if not os.environ.get("CONTROL"):
        os.environ["HARBOURLINE_BOARDS"] = c.dir + "/told-boards"  # As under `up` and `run`.
    c.up()
    for payer in PAYERS:
        c.fund(payer, 1000), c.grant("bank-b", payer, "EUR")
    c.fund("bank-c", 1)
    c.kill("bank-c", number=signal.SIGTERM)
    paid = {}
    for payer in PAYERS:
        time.sleep(2)
        paid[payer] = c.settle(payer, "secret", leg(payer, "bank-b", 1))
    seen = {}
    for path in glob.glob(c.dir + "/nodes/bank-c/data/told*"):
        with open(path, "rb") as file:
            board = file.read()
        for start in range(0, len(board), 32):
            for payer, offset in paid.items():
                if 0 <= (lag := int.from_bytes(board[start:start + 8], "little") - offset) < 500_000:
                    seen[payer] = f"member {start // 128}, {lag} µs after its trade"
    if seen:
        raise Broken(f"the folder of bank-c, which was stopped, shows who has traded since: {seen}")
    return "bank-c's folder shows nothing of the others' trades"


run(scenario)
