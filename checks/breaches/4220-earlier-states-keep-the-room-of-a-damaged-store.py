#!/usr/bin/env python3
"""recovery.md, What happens by itself: a node whose store is damaged "moves it to `data/damaged`, and restores. That needs room for both".
runbook.md, DISK_LOW: it "carries on once there is room. ... On a participant you may also delete `data/damaged` ... Delete nothing else" (N170).

A participant's store takes over half of its disk, and one of its files is damaged. The restore lacks room, so the operator deletes
`data/damaged`. That frees nothing, and the node stays down for good, also across a restart, although its backup is sound.

Cause: since the fix of 3922, damage leaves the earlier states in `data/outdated/states`, which are hard links to every table of the damaged
store. `open_store` in crates/participant-node/src/recovery.rs gives them up only after a restore has succeeded, for which they leave no room.

It mounts a tmpfs of 48 MB, so it needs root. With CONTROL=1 the operator also deletes `data/outdated`, which the runbook forbids."""
from harness import *

NODE = "central-bank"


def scenario():
    c = Cluster({NODE: 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000")
    data = f"{c.dir}/nodes/{NODE}/data"
    os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "tmpfs", data], check=True)

    def megabytes(folder):
        return int((subprocess.run(["du", "-sm", data + folder], capture_output=True, text=True, check=False).stdout or "0").split()[0])

    try:
        c.up()
        while megabytes("/store") < 27:
            for _ in range(10):
                c.submit(NODE, os.urandom(8).hex(), *[leg(NODE, NODE, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)])
        time.sleep(10)
        held = c.balance(NODE)
        c.kill(NODE)
        [manifest] = [name for name in os.listdir(data + "/store") if name.lower() == "manifest"]
        with open(f"{data}/store/{manifest}", "r+b") as file:
            file.write(b"damage")
        c.start(NODE)
        assert until(lambda: os.path.exists(data + "/damaged") and "No space left" in c.log(NODE).split("STORE_DAMAGED")[-1], 30), c.health(NODE)
        shutil.rmtree(data + "/damaged")
        if os.environ.get("CONTROL"):
            shutil.rmtree(data + "/outdated", ignore_errors=True)
        if not c.becomes_ready(NODE, 30):
            c.kill(NODE)
            c.start(NODE)
            is_cured = c.becomes_ready(NODE, 15)
            what = f"it waits for {c.health(NODE)['waiting_for']}, and data/outdated has {megabytes('/outdated')} MB of 48"
            raise Broken(f"45 s after data/damaged was deleted, {what}. Ready after a restart: {is_cured}")
        assert c.balance(NODE) == held
        return "the node restores once data/damaged is deleted"
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", data], check=False)


run(scenario)
