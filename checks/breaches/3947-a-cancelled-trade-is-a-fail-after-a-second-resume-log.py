#!/usr/bin/env python3
"""docs/integrate/statements.md: "An instruction that was cancelled before the close is no fail" (N124). docs/operate/recovery.md:
"Revocations, cancellations and holds survive".

Both sides cancel, the day closes, and the ledger gives up that history. It then gives up the history that repeated the cancellations too.
The final statement now lists the trade as a fail.

Cause: `Mirror::lost` in crates/participant-node/src/mirror/lost.rs keeps the latest lost cancellation, which is the repetition, where
`first_cancelled_at` needs the first since the filing (3627). CONTROL=1 loses history once."""
import json
import os
import re
import shutil
import signal
import time
from pathlib import Path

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


def day(ahead=0):
    return time.strftime("%Y-%m-%d", time.gmtime(time.time() + 86400 * ahead))


def set_calendar(c, *days):
    """Each day is a date, and the times of its opening and its close."""
    listed = [{"date": date, "opens_at": opens * 10**6, "cash_cut_off": closes * 10**6, "closes_at": closes * 10**6} for date, opens, closes in days]
    Path(c.root + "/calendar.json").write_text(json.dumps({"days": listed}))
    c.cli("govern", "set-calendar", c.root + "/calendar.json")


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    close = int(time.time()) + 14
    set_calendar(c, (day(), close - 100, close), (day(1), close + 1, close + 3600))
    terms = ["--reference", "R", "--settle-from", day(), "--settle-by", day(1)]
    c.cli("offer", "deliver", "100", "XS1", "--to", "bank-a", *terms, "--as", "bank-b")
    c.cli("offer", "receive", "100", "XS1", "--from", "bank-b", *terms, "--as", "bank-a")

    def state():
        return c.call("bank-b", "offer", party="bank-b", reference="R")["state"]

    def fails():
        return [it["reason"] for it in json.loads(c.cli("statement", day(), "--json", "--as", "bank-b"))["fails"]]

    assert until(lambda: state() == "STATE_PENDING", 5)
    time.sleep(2)
    copy_disks(c)
    for node in SEQUENCERS:
        shutil.copytree(f"{c.root}/{node}-old", f"{c.root}/{node}-spare")
    for party in "bank-a", "bank-b":
        c.cli("offers", "cancel", "R", "--as", party)
    sleep_until(close + 1)
    go_on_from_the_copies(c)
    assert until(lambda: state() == "STATE_CANCELLED", 20) and not fails()
    if not CONTROL:
        for node in SEQUENCERS:
            os.rename(f"{c.root}/{node}-spare", f"{c.root}/{node}-old")
        go_on_from_the_copies(c)
        assert until(lambda: state() == "STATE_CANCELLED", 20)
    if fails():
        raise Broken(f"the trade that both had cancelled before the close is now listed as {fails()}")
    return "it is no fail"


run(scenario)
