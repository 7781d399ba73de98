#!/usr/bin/env python3
"""docs/operate/recovery.md, The way on, step 4: "If other governors have submitted changes lately, copy their `governance/changes/` into
yours, so that those are made again first." governance.md: a lost log gets each change back from that folder. (N148)

One signature is a quorum. While the object store is away, a second governor suspends a party, and the first then adds an instrument. The
sequencers' disks are lost. Over 30 s later the first governor copies the other's changes, as told, and resumes the log. Neither change
comes back, not even its own, and the suspended party pays all its cash away. The command exits with 0, with a warning that not all
changes were seen to come back.

Cause: a direct change is signed for only PATIENCE, 30 s (crates/cluster/src/governance.rs:238). `made_after` in governance/changes.rs signs
afresh only what the resuming governor had signed alone. Each change names the one before it, so all that follow a lapsed one are lost too.

With CONTROL=1 the first governor makes both changes."""
import os
import re
import shutil
import subprocess
import time

from harness import BINARY, Broken, Cluster, leg, outcome, run, until

CONTROL = os.environ.get("CONTROL") == "1"
SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=4)
    alice = c.root + "/alice"
    c.up()
    c.fund("bank-a", 1000)
    c.grant("central-bank", "bank-a", "EUR")
    with open(alice + ".governor", "w") as file:
        subprocess.run([BINARY, "new-governor", "alice", "--dir", alice], stdout=file, stderr=subprocess.DEVNULL, check=True)
    c.cli("govern", "set-governors", "--add", alice + ".governor", "--threshold", "1")
    shutil.copytree(c.dir + "/governors/alice", alice, dirs_exist_ok=True)
    time.sleep(3)
    c.keep_no_changes()
    c.kill("objects-0")
    c.cli("govern", "suspend", "--party", "bank-a", *([] if CONTROL else ["--dir", alice]))
    c.cli("govern", "add-instrument", "USD", "--kind", "cash", "--issuer", "central-bank")
    assert "SUSPENDED" in outcome(c.submit("bank-a", "before", leg("bank-a", "central-bank", 1000)))
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.up("objects-0")
    c.start(*SEQUENCERS)
    time.sleep(32)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", {}) for node in SEQUENCERS), 30)
    named = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False))
    if not CONTROL:
        shutil.copytree(alice + "/governance/changes", c.dir + "/governance/changes", dirs_exist_ok=True)
    said = c.cli("govern", "resume-log", "--lost-after", named.group(1))

    def is_back(node):
        c.start(*[it for it in c.nodes if c.processes[it].poll() is not None])
        time.sleep(0.3)
        return "LOG_ABANDONED" in c.log(node) and c.health(node)["ready"]

    assert until(lambda: is_back("bank-a") and is_back("central-bank"), 60)
    time.sleep(2)
    paid = outcome(c.submit("bank-a", "after", leg("bank-a", "central-bank", 1000)))
    listed = "USD" in c.cli("registry", "--as", "bank-a")
    if paid == "COMMITTED" or not listed:
        raise Broken("the suspended party's payment is {}, and USD is {}. resume-log said: {}".format(paid, "listed" if listed else "gone", said))
    assert "SUSPENDED" in paid, paid
    return "both changes were made again"


run(scenario)
