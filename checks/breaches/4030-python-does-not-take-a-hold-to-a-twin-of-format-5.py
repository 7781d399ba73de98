#!/usr/bin/env python3
"""docs/integrate/clients.md: a call is sent again for two minutes, and "The client moves to the node's other replica when one fails" (U1).

During the upgrade, one of a member's twins has the new build, and the other still runs format 5. The new one hangs. A Python client's hold is given up
after two tries there, although the other twin is sound.
Needs a build of format 5 in $FORMAT_5_HARBOURLINE.

Cause: `_persist` in clients/python/harbourline/client.py leaves an optional field out only if no try may have gone out. So the old twin's refusal of
`change_id` ends the call, whereas Rust and Java let that twin pass over the field. CONTROL=1 gives both twins the new build."""
import os
import signal
import sys
import time

import harness
from harness import BINARY, Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    sys.path.insert(0, "clients/python")
    from harbourline import Client, Problem

    harness.BINARY = os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"registrar": 1, "bank-a": 2, "bank-b": 1}, sequencers=4)
    c.up()
    harness.BINARY = BINARY
    for twin in ["bank-a", "bank-a-1"] if CONTROL else ["bank-a"]:
        c.kill(twin, number=signal.SIGTERM), c.up(twin)
    profile = c.dir + "/clients/bank-a.toml"
    Client.from_profile(profile).make_offer("S-1", "deliver", "bank-b", "XS1", 1, settle_by=harness.FAR)
    client = Client.from_profile(profile)
    client.offer("S-1")
    c.send_signal(signal.SIGSTOP, "bank-a")
    began = time.time()
    try:
        client.amend_offer("S-1", hold=True)
    except Problem as problem:
        is_held = c.call("bank-a", "offer", 1, party="bank-a", reference="S-1")["hold"]
        raise Broken(f"the hold was given up after {time.time() - began:.0f} s, and is {is_held} at the sound twin: {problem}") from None
    return "the hold went to the other twin"


run(scenario)
