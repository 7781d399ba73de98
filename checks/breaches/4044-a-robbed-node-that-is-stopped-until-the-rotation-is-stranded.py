#!/usr/bin/env python3
"""A thief's copy of a node can have the log pruned past the real one, if that is stopped before the rotation.

A copy of a node's folder runs elsewhere. The real node's operator stops it, makes new keys, has them announced 40 s later, and starts it again.
The third script demands that it then serves. This one demands less: it takes nothing from the thief's backup unasked, and
says what it waits for. With CONTROL=1 the copy is never started, and the node must serve. This case is fixed."""
from harness import *

NODE = "central-bank"


def scenario():
    c = Cluster({NODE: 1, "bank-a": 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000\narchive_ms = 4000\nlocal_bytes = 50000")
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
    for n in range(40):
        link, legs = c.connect(NODE), [leg(NODE, "bank-a", 1, kind="KIND_ISSUE")]
        c.send(link, NODE, "submit", {"submitter": NODE, "trade_id": f"t{n}", "legs": legs})
        c.traffic(1, pause=0.3)
        link.close()
    with open(c.root + "/new.keys", "w") as keys:
        subprocess.run([BINARY, "new-keys", real + "/node.toml"], stdout=keys, stderr=subprocess.DEVNULL, check=True)
    c.cli("govern", "rotate-keys", "bank-a", "--to", c.root + "/new.keys", "--trust-file")
    c.start("bank-a")
    if os.environ.get("CONTROL"):
        assert c.becomes_ready("bank-a", 40)
        return "the node serves under its new keys"
    says_why = until(lambda: "BACKUP_UNVOUCHED" in (c.health("bank-a")["waiting_for"] or ""), 60)
    if c.becomes_ready("bank-a", 10) or not says_why:
        raise Broken(f"the node does not wait for its operator to vouch for a backup: {c.health('bank-a')}")
    return "the node serves nothing from the thief's backup, and waits with BACKUP_UNVOUCHED"


run(scenario)
