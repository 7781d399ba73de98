"""A member's disk is full for 45 s, while it is paid now and then."""

import os
import subprocess
import time

from harness import Broken, Cluster, leg

NODE = "bank-a"


def fill_a_members_disk(retention="", fills=True):
    c = Cluster({"central-bank": 1, NODE: 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000\narchive_ms = 4000\nlocal_bytes = 50000\n" + retention)
    data = f"{c.dir}/nodes/{NODE}/data"
    os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", data], check=True)
    try:
        c.up()
        c.fund(NODE, 1000)
        refusal = c.cli("govern", "release-archive", NODE, check=False)
        end = time.time() + 45
        while time.time() < end:
            if fills:
                subprocess.run(["dd", "if=/dev/zero", f"of={data}/other", "bs=64k", "oflag=append", "conv=notrunc"], capture_output=True, check=False)
            link, legs = c.connect("central-bank"), [leg("central-bank", NODE, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)]
            c.send(link, "central-bank", "submit", {"submitter": "central-bank", "trade_id": os.urandom(8).hex(), "legs": legs})
            link.getresponse().read()
            link.close()
            c.traffic(0.3, pause=0.3)
        if fills:
            os.remove(data + "/other")
        assert c.processes[NODE].poll() is None
        time.sleep(3)
        if not c.becomes_ready(NODE, 40):
            raise Broken(f"the node has kept running and has room again, but waits for {c.health(NODE)['waiting_for']}, with {list(c.health(NODE)['alarms'])}")
        assert c.balance(NODE) >= 1000
        assert "only a suspended" in refusal, refusal
        return "the member could not be released, and serves"
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", data], check=False)
