"""A copy of bank-a's node runs with its stolen keys, while the real one is stopped until they are rotated."""

import os
import re
import shutil
import signal
import subprocess
import time

from harness import BINARY, Cluster, leg

NODE = "central-bank"


def back_after_a_theft(retention: str, seconds: int) -> Cluster:
    """The real node is paid throughout its stop, and has just been started again. With CONTROL=1 the copy is never started."""
    c = Cluster({NODE: 1, "bank-a": 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000\nlocal_bytes = 50000\n" + retention)
    c.up()
    c.fund("bank-a", 1000)
    time.sleep(5)
    real, copy = c.dir + "/nodes/bank-a", c.dir + "/nodes/copy"
    shutil.copytree(real + "/keys", copy + "/keys")
    os.mkdir(copy + "/data")
    with open(real + "/node.toml") as settings, open(copy + "/node.toml", "w") as copied:
        copied.write(re.sub(r'^(health|listen) = "([\d.]+):', rf'\1 = "{c.ip[:-1]}2:', settings.read(), flags=re.MULTILINE))
    if not os.environ.get("CONTROL"):
        c.up("copy")
    c.kill("bank-a", number=signal.SIGTERM)
    stopped, n = time.time(), 0
    while time.time() < stopped + seconds:
        n += 1
        link, legs = c.connect(NODE), [leg(NODE, "bank-a", 1, kind="KIND_ISSUE")]
        c.send(link, NODE, "submit", {"submitter": NODE, "trade_id": f"t{n}", "legs": legs})
        c.traffic(1, pause=0.3)
        link.close()
    with open(c.root + "/new.keys", "w") as keys:
        subprocess.run([BINARY, "new-keys", real + "/node.toml"], stdout=keys, stderr=subprocess.DEVNULL, check=True)
    c.cli("govern", "rotate-keys", "bank-a", "--to", c.root + "/new.keys", "--trust-file")
    c.start("bank-a")
    return c
