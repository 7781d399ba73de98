#!/usr/bin/env python3
"""O53, O34; docs/operate/recovery.md, step 4: "The log first gets back the lost changes of governance, from any node's `data/changes/` and from your
`governance/changes/`. The governors that those leave in office must sign."

Trigger: as in 12201, alice and bob replace the founding governor while the object store is away. The sequencers come back on copies of their disks from before that,
and the members and mediators are away, so the leader waits for a witness. alice has both changes. The order of alice and bob gets `NOT_APPROVED` for good.
It passes only once the removed key has given an order of its own, which is refused too, but has halted the log by then.

Cause: `halt_unvouched` (sequencer/src/replica/disaster/resuming.rs) authorises the order before anything is collected. Only the path of a log that has
halted with `LOG_LOST` calls `check_salvage` first.

With CONTROL=1 the sequencers come back on empty disks."""
import os
import re
import shutil
import subprocess
import time

from disaster import SEQUENCERS, copy_disks
from harness import BINARY, Broken, Cluster, run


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

    def offset():
        named = re.search(r"--lost-after (\d+)", said := c.cli("govern", "resume-log", "--dir", "alice", check=False))
        assert named, said
        return named.group(1)

    c.kill("objects-0")
    copy_disks(c)
    for name in "alice", "bob":
        with open(name + ".governor", "w") as file:
            subprocess.run([BINARY, "new-governor", name, "--dir", name], stdout=file, check=True)
    c.cli("govern", "set-governors", "--add", "alice.governor", "bob.governor", "--threshold", "2")
    for name in "alice", "bob":
        shutil.copytree(f"{c.dir}/governors/{name}", name, dirs_exist_ok=True)
    assert "as of offset" in by_both("set-governors", "--remove", "governor")
    time.sleep(2)
    c.kill(*list(c.processes))
    c.wipe(*SEQUENCERS)
    for node in [] if os.environ.get("CONTROL") else SEQUENCERS:
        os.rename(f"{c.root}/{node}-old", f"{c.dir}/nodes/{node}/data")
    c.start("objects-0", *SEQUENCERS)
    time.sleep(12)
    shutil.copytree(c.dir + "/governance/changes", "alice/governance/changes", dirs_exist_ok=True)

    for _ in range(3):
        said = by_both("resume-log", "--lost-after", offset())
        if "The log goes on" in said:
            return "the present governors resumed the log"
        time.sleep(4)
    c.cli("govern", "resume-log", "--lost-after", offset(), check=False)
    later = by_both("resume-log", "--lost-after", offset())
    raise Broken(f"the order that both present governors signed gets: {said.split('. ')[0]}. After the removed key's order it gets: {later.split('. ')[0]}")


run(scenario)
