#!/usr/bin/env python3
"""recovery.md, A member that holds up pruning: "A released member loses nothing while it keeps running and keeps its disk" (S7).
runbook.md, DISK_LOW: "A node whose disk is full stops, and carries on once there is room."

A member has been released, and is paid now and then. Another file fills its disk for 45 s, and is then deleted. Its process has run
throughout and its disk is sound, yet it waits with BACKUP_DAMAGED for good, and its parties' holdings can never move again.

Cause: the archive prunes a released member's envelopes by their age alone, although that member is connected, and keeps asking for them.

It mounts a tmpfs, so it needs root. CONTROL=1 leaves the disk its room, and CONTROL=2 leaves out the release."""
from harness import *

NODE, CONTROL = "bank-a", os.environ.get("CONTROL")


def scenario():
    c = Cluster({"central-bank": 1, NODE: 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000\narchive_ms = 4000\nlocal_bytes = 50000")
    data = f"{c.dir}/nodes/{NODE}/data"
    os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", data], check=True)
    try:
        c.up()
        c.fund(NODE, 1000)
        if CONTROL != "2":
            c.cli("govern", "release-archive", NODE)
        end = time.time() + 45
        while time.time() < end:
            if CONTROL != "1":
                subprocess.run(["dd", "if=/dev/zero", f"of={data}/other", "bs=64k", "oflag=append", "conv=notrunc"], capture_output=True, check=False)
            link, legs = c.connect("central-bank"), [leg("central-bank", NODE, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)]
            c.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": os.urandom(8).hex(), "legs": legs})
            link.getresponse().read()
            link.close()
            c.traffic(0.3, pause=0.3)
        if CONTROL != "1":
            os.remove(data + "/other")
        assert c.processes[NODE].poll() is None
        time.sleep(3)
        if not c.becomes_ready(NODE, 40):
            raise Broken(f"the node has kept running and has room again, but waits for {c.health(NODE)['waiting_for']}")
        assert c.balance(NODE) >= 1000
        return "the released member serves"
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", data], check=False)


run(scenario)
