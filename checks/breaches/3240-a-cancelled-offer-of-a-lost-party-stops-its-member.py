#!/usr/bin/env python3
"""After `resume-log`, a member never serves again because a party that was lost with the log had cancelled an offer.

Promise (docs/operate/recovery.md, The way on; L10): after the way on every member serves again, with all that came before that offset.

What happens: while the object store is away, governance adds a party at member a. The party makes an offer, and cancels it. The
sequencers' disks are lost, and a governor without a copy of that change resumes the log. a's node then neither votes nor answers for
any of its parties, and nothing says which party it waits for. Only adding the same name at the same host again would end that.

Cause: since the fix of 2305, `repeat` in crates/participant/src/core/recovery/retractions.rs keeps a retraction pending after any
`Problem`. `find_offer` gives one for a party that the registry lacks, although such a party has nothing to take back.

CONTROL=1 leaves the offer open.
"""
import glob
import os
import re
import shutil
import time

from harness import FAR, Broken, Cluster, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1}, "[retention]\nsegment_ms = 1000", object_server=True, sequencers=4)
    c.up()
    c.fund("a", 1000)
    time.sleep(3)
    c.kill("objects-0")
    c.cli("govern", "add-party", "fund", "--host", "a")
    c.api_at["fund"] = c.api_at["a"]
    terms = {"counterparty": "registrar", "direction": "DIRECTION_RECEIVE", "instrument": "XS1", "quantity": 1, "settle_by": FAR}
    assert c.call("fund", "make-offer", party="fund", reference="r", **terms)["state"] == "STATE_UNMATCHED"
    if not os.environ.get("CONTROL"):
        assert c.call("fund", "cancel-offer", party="fund", reference="r")["state"] == "STATE_CANCELLED"
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    for copies in [c.dir + "/governance/changes", *glob.glob(c.dir + "/nodes/*/data/changes")]:
        shutil.rmtree(copies)
    c.up("objects-0")
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60)
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)

    def is_back(node):
        c.start(*[it for it in c.nodes if c.processes[it].poll() is not None])  # As `harbourline run` does.
        time.sleep(0.3)
        return "LOG_ABANDONED" in c.log(node) and c.health(node)["ready"]

    assert until(lambda: is_back("central-bank") and is_back("registrar"), 60)
    if not until(lambda: is_back("a"), 45):
        raise Broken("45 s after the other members, a's node still waits for " + c.health("a")["waiting_for"])
    assert c.balance("a") == 1000
    return "the member serves again"


run(scenario)
