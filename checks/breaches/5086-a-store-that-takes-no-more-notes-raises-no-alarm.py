#!/usr/bin/env python3
"""docs/operate/recovery.md: "Turn on versioning for the bucket", and the store vouches for a restarted log. `status` shows what is wrong.

Some stores take only so many versions of one key, here 10. The ledger must run on that with no alarm, and restart by itself while a member is away.
When the bucket then refuses every note, `status` must say so."""
import random
import time

from bucket import Bucket
from disaster import SEQUENCERS
from harness import Broken, leg, run, until
from sites import waits


def scenario() -> str:
    bucket = Bucket()
    bucket.refusal = lambda key: "MaxVersionsExceeded" if bucket.puts[key] >= 10 else None
    c = bucket.cluster({"central-bank": 1, "bank-a": 1})
    c.up()
    for _ in range(15):
        time.sleep(5)
        c.settle("central-bank", f"t-{random.getrandbits(64):x}", leg("central-bank", "central-bank", 1, kind="KIND_ISSUE"))
    if alarms := [it for it in (c.health(node)["alarms"] for node in c.nodes) if "ARCHIVE_FAILING" in it]:
        raise Broken(f"a key is written over and over: {alarms[0]}")
    c.kill("bank-a", *SEQUENCERS)
    c.start(*SEQUENCERS)
    if not c.becomes_ready(SEQUENCERS[0], 30):
        raise Broken("after a restart the sequencers wait for " + waits(c))
    bucket.refusal = lambda key: "AccessDenied" if "/heads/" in key else None
    if not until(lambda: "takes no notes" in c.cli("status", check=False), 30):
        raise Broken("the store refuses every note, and `status` does not say so")
    return "the store vouched for the log, and `status` told when it took no more notes"


run(scenario)
