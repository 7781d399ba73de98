#!/usr/bin/env python3
"""After `resume-log`, a member revokes all mandates and cancels all instructions, because the object store was once replaced.

Promise (docs/operate/recovery.md, The way on): `CONSENT_WITHDRAWN` comes only if a replica does nothing for 20 s or has lost its copies.
"After the store has been replaced": the running nodes fill the new store, and `ARCHIVE_GAP` names whoever is still at risk.

What happens: the object store is lost and replaced. The nodes fill it, and `status` says that all is well. Later the sequencers' disks
are lost, with a's. a has never revoked or cancelled anything. It restores its backup, and cancels its open instruction for good.

Cause: with no copies left, `tend` in crates/participant-node/src/mirror.rs sleeps until the next retraction. So it does not see that the
new store lacks its start, `retractions/REPLICA-OFFSET`, and an empty disk cannot then tell that nothing was retracted.

CONTROL=1 restarts a after the replacement, which writes the start again.
"""
import json
import os
import re
import shutil
import time

from harness import FAR, Broken, Cluster, leg, run, until

SEQUENCERS = [f"sequencer-{n}" for n in range(4)]


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, "backup_interval_ms = 1000\n[retention]\nsegment_ms = 1000", sequencers=4)
    c.up()
    c.fund("a", 1000)
    key = {"party": "a", "coordinator": "b", "trade_id": "t"}
    assert "error" not in c.call("a", "instruct", legs=[leg("a", "b", 700)], settle_by=FAR, **key)
    time.sleep(10)
    os.rename(c.dir + "/objects", c.root + "/lost")
    shutil.rmtree(c.root + "/lost", ignore_errors=True)
    os.makedirs(c.dir + "/objects/backups", exist_ok=True)
    time.sleep(3)
    c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml")
    if os.environ.get("CONTROL"):
        c.kill("a")
        c.up("a")
    c.traffic(30, legs=1, pause=0.5)
    assert until(lambda: json.loads(c.cli("status", "--json", check=False))["verdict"] == "well", 30)

    c.kill("a", *SEQUENCERS)
    c.wipe("a", *SEQUENCERS)
    c.start("a", *SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 60)
    after = re.search(r"after offset (\d+)", c.cli("govern", "resume-log", check=False)).group(1)
    c.cli("govern", "resume-log", "--lost-after", after)
    assert c.becomes_ready("a", 60)
    state = c.call("a", "instruction", **key)["state"]
    if state == "STATE_CANCELLED":
        left = len(c.call("a", "mandates", grantor="a")["mandates"])
        raise Broken(f"nobody took anything back, but a's instruction is cancelled, and it has {left} mandates left")
    return "the instruction is " + state


run(scenario)
