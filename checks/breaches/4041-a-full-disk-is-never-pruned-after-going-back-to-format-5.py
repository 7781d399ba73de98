#!/usr/bin/env python3
"""upgrade.md, Going back: until `govern upgrade` "you can put the old binaries back in the same way" (S23).
recovery.md: a participant whose disk is full prunes history with its reserve, and tries again every second (N170).

A ledger of format 5 runs the new build for a few seconds, and is put back. None of the room that a participant's store took at that moment is ever
freed again. When its disk fills it stays down, although most of the disk is history whose period is over. The runbook
allows deleting `data/damaged`, and says "Delete nothing else".

Cause: the fix of 3643. crates/participant-node/src/earlier_stores.rs makes hard links to every table in `data/earlier`, whatever format is
in force, and leaves them at a stop. Format 5 does not know that folder, so the links keep each table that it prunes or merges.

It mounts a tmpfs of 48 MB, so it needs root, and FORMAT_5_HARBOURLINE. With CONTROL=1 the nodes are only restarted."""
import harness
from harness import *

NODE, HISTORY, NEW, OLD = "central-bank", 120, BINARY, os.environ.get("FORMAT_5_HARBOURLINE", "")


def scenario():
    harness.BINARY = OLD
    c = Cluster({NODE: 1}, f"history_seconds = {HISTORY}\nbackup_interval_ms = 2000\n[retention]\nsegment_ms = 2000")
    data = f"{c.dir}/nodes/{NODE}/data"
    os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=48m,mode=700", "tmpfs", data], check=True)

    def is_full():
        return "its disk" in (c.health(NODE)["waiting_for"] or "")

    def megabytes(folder):
        return int((subprocess.run(["du", "-sm", data + folder], capture_output=True, text=True, check=False).stdout or "0").split()[0])

    def trade(count):
        for _ in range(count):
            if is_full() and not c.becomes_ready(NODE, 10):
                return False
            c.submit(NODE, os.urandom(8).hex(), *[leg(NODE, NODE, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)])
        return True

    def restart(binary):
        c.kill(*c.nodes, number=signal.SIGTERM)
        harness.BINARY = binary
        c.start(*c.nodes)
        return c.becomes_ready(NODE, 20)

    try:
        c.up()
        count = 0
        while megabytes("/store") < 28:
            assert trade(10)
            count += 10
        assert restart(OLD if os.environ.get("CONTROL") else NEW)
        time.sleep(10)
        assert restart(OLD)
        time.sleep(HISTORY + 10)
        if not trade(count):
            what = f"it waits for {c.health(NODE)['waiting_for']}. Of 48 MB its store has {megabytes('/store')}, and data/earlier {megabytes('/earlier')}"
            raise Broken(f"in the next period of history, with the same trades, {what}")
        return "the node has room for the next period of history"
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", data], check=False)


run(scenario)
