#!/usr/bin/env python3
"""docs/recovery.md: a sequencer whose disk is full waits for it, says so, and goes on when there is room. But one that is started
on a full disk can end with DATA_DIR_UNUSABLE. It needs root, for a small tmpfs. With CONTROL=1 there is room at each start.
This case is fixed."""
from harness import *

NODE = "sequencer-2"


def scenario():
    c = Cluster({"central-bank": 1}, "[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072")
    disk = "%s/nodes/%s/data" % (c.dir, NODE)
    mount = lambda *options: subprocess.run(["mount", *options, disk], check=True)
    leave = lambda free: mount("-o", "remount,size=%d" % (shutil.disk_usage(disk).used + free))
    c.up(), c.kill(NODE), os.rename(disk, c.root + "/copy"), os.mkdir(disk), mount("-t", "tmpfs", "none")
    try:
        shutil.copytree(c.root + "/copy", disk, dirs_exist_ok=True), c.up(NODE)
        for turn in range(25):
            leave(random.choice([0, 4096, 20_000, 70_000])), c.traffic(0.6, legs=4), c.kill(NODE)
            leave(2**28 if os.environ.get("CONTROL") else 0), c.start(NODE)
            if until(lambda: c.processes[NODE].poll() is not None, 0.7):
                raise Broken("at start %d on a full disk the sequencer ended: %s" % (turn + 1, c.log(NODE).splitlines()[-2]))
            leave(2**28)
            assert c.becomes_ready(NODE, 30), c.health(NODE)
        return "the sequencer waited for room after each of 25 starts on a full disk"
    finally:
        c.kill(*list(c.processes)), subprocess.run(["umount", "--lazy", disk])


run(scenario)
