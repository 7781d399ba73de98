#!/usr/bin/env python3
"""recovery.md: "a participant can always be rebuilt from its newest backup and the log", and a member "loses nothing, however long it stays
away" (N168, N172). After a rotation: vouch for the newest backup "that was stored before the keys could have been copied".

A copy of a node's folder runs elsewhere, on the unchanged binary. The real node's operator stops it, makes new keys, has them announced
40 s later, and starts it again. Its disk is sound, yet it waits with BACKUP_UNVOUCHED. No backup from before the theft reaches the log.
Its books can now come only from the thief's backup, which step 3 of governance.md, Rotating keys, says to delete.

Cause: the copy takes over the replica's backups (crates/backup/src/claims.rs), and has the log pruned on its
word after `archive_ms`, a minute by default. Nothing tells the operator to keep the node running until the rotation.

With CONTROL=1 the copy is never started."""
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
    if not c.becomes_ready("bank-a", 40):
        raise Broken(f"on its sound disk the node waits for {c.health('bank-a')['waiting_for']}")
    return "the node serves under its new keys"


run(scenario)
