#!/usr/bin/env python3
"""recovery.md, The wrong object store: after `label-store`, "sequencers upload their segments again" (S3).

The nodes run as a user of their own, as in deploy.md's unit. Their share is lost, and a new one with the folder `backups` is given to that
user. `label-store` is run as root, and says that the nodes will refill the store. No sequencer can write to it, so nothing is archived.

Cause: the command makes the folder `archive` as root. Since bug 327, commands that write keys give them to the folder's owner, but this
one does not.

Needs root. With CONTROL=1 the command runs as the nodes' user."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000")
    binary, store = shutil.copy(BINARY, c.root), c.dir + "/objects"
    subprocess.run(["chown", "-R", "nobody", c.root], check=True)
    for node in c.nodes:
        c.processes[node] = subprocess.Popen([binary, "node", f"{c.dir}/nodes/{node}/node.toml"], cwd=c.root, user="nobody", stderr=subprocess.DEVNULL)
    assert all(c.becomes_ready(node, 60) for node in c.nodes)
    c.traffic(5, pause=0.3)
    os.rename(store, store + ".lost")
    os.makedirs(store + "/backups")
    subprocess.run(["chown", "-R", "nobody", store], check=True)
    user = "nobody" if os.environ.get("CONTROL") else "root"
    subprocess.run([binary, "label-store", c.dir + "/nodes/sequencer-0/node.toml"], cwd=c.root, user=user, check=True, capture_output=True)
    c.traffic(30, pause=0.3, stop=lambda: os.path.exists(store + "/archive/segments"))
    if not os.path.exists(store + "/archive/segments"):
        raise Broken(f"nothing is archived 30 s after `label-store`: {c.health('sequencer-0')['alarms']}")
    return "the sequencers refill the store"


run(scenario)
