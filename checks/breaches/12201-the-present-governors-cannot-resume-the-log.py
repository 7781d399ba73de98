#!/usr/bin/env python3
"""O53, O34 (docs/operate/governance.md, recovery.md): a change needs k of the governors, fewer can only read, and `resume-log` gets the
lost changes of governance back from any node and from the governor's own copies.

The founding governor is replaced by two of alice and bob, in the manual's two changes, while the object store is away. The store comes back,
and the sequencers' disks are lost. Every member runs, and has both signed changes, and so do the governors. But the order of alice and bob
gets `NOT_APPROVED` for good, although both have signed. Only the key that was removed can resume the log, alone. If that has been
destroyed, as a removed key should be, the ledger never runs again. If it was removed because it was stolen, the thief gives the order.

Cause: `policy_for_orders` (sequencer/src/replica/disaster/orders.rs) takes the council from the replica's log and the archive alone.
`resume` authorises the order before `check_salvage` asks anybody for the later changes, though each of those is signed by the council before it.

With CONTROL=1 the store stays up while the governors change."""

import os
import re
import shutil
import subprocess
import time

from disaster import SEQUENCERS
from harness import BINARY, Broken, Cluster, run, until


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, "[retention]\nsegment_ms = 2000", object_server=True, sequencers=len(SEQUENCERS))
    os.chdir(c.root)
    c.up()
    c.fund("bank-a", 100)
    time.sleep(4)

    def by_both(*words):
        said = c.cli("govern", *words, "--propose", "proposal", "--dir", "alice", check=False)
        if "error[" not in said:
            c.cli("govern", "sign", "proposal", "--dir", "bob")
            said = c.cli("govern", "submit", "proposal", "--dir", "alice", check=False)
        return said

    def offset(*words):
        named = re.search(r"--lost-after (\d+)", said := c.cli("govern", "resume-log", *words, check=False))
        assert named, said
        return named.group(1)

    if not os.environ.get("CONTROL"):
        c.kill("objects-0")
    for name in "alice", "bob":
        with open(name + ".governor", "w") as file:
            subprocess.run([BINARY, "new-governor", name, "--dir", name], stdout=file, check=True)
    c.cli("govern", "set-governors", "--add", "alice.governor", "bob.governor", "--threshold", "2")
    for name in "alice", "bob":
        shutil.copytree(f"{c.dir}/governors/{name}", name, dirs_exist_ok=True)
    assert "as of offset" in by_both("set-governors", "--remove", "governor")
    assert "2 of 2" in c.cli("govern", "governors", "--dir", "alice")
    time.sleep(2)
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.start(*[node for node in c.nodes if node not in c.processes])
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30)

    for _ in range(3):
        said = by_both("resume-log", "--lost-after", offset("--dir", "alice"))
        if "The log goes on" in said:
            return "the present governors resumed the log"
        time.sleep(4)
    removed = c.cli("govern", "resume-log", "--lost-after", offset(), check=False)
    raise Broken(f"the order that both present governors signed gets: {said.split('. ')[0]}. The removed key alone gets: {removed.split('. ')[0]}")


run(scenario)
