#!/usr/bin/env python3
"""recovery.md, What happens by itself: a participant whose disk is full "prunes history with the room of its file `data/reserve`, and tries
again every second" (N170). A replica that is behind "pins the backups and the log that it needs, so that its twin cannot have them pruned".

The disk of one twin fills with history. Its process keeps running, and the other twin trades on. The full one never prunes, and never
serves again, although all of its disk is history whose period is over, and the member's whole store is a quarter of that disk by then.
A restart does not help, and the runbook says "Delete nothing else". A node without a twin recovers by itself.

Cause, first: `Need::of_reader` in feed/applier.rs is given the core's position in memory, which each try takes beyond what the disk has.
So the pin moves on, and the log is pruned past the store after `archive_ms`, also at the default of a minute. Second: `open_store` in
crates/participant-node/src/recovery.rs then restores beside the outdated store, fails for lack of room, and returns before it reaches
`earlier_stores::remove_if` and `reserve::make_room`. The outdated store, which is of no use any more, goes only after a restore.
STOP=1 shows the second cause alone: the full twin is down for a minute.

It mounts a tmpfs of 32 MB, so it needs root. With CONTROL=1 the archive keeps an hour of log."""
from harness import *

MEMBER, TWIN, HISTORY = "central-bank", "central-bank-1", 60


def scenario():
    archive_ms = 3_600_000 if os.environ.get("CONTROL") else 5000
    retention = f"[retention]\nsegment_ms = 2000\narchive_ms = {archive_ms}\nlocal_bytes = 1000000"
    c = Cluster({MEMBER: 2}, f"history_seconds = {HISTORY}\nbackup_interval_ms = 2000\n{retention}")
    data = f"{c.dir}/nodes/{TWIN}/data"
    os.makedirs(data, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=32m,mode=700", "tmpfs", data], check=True)

    def is_full():
        return "its disk" in (c.health(TWIN)["waiting_for"] or "") and not c.becomes_ready(TWIN, 3)

    def trade():
        c.submit(MEMBER, os.urandom(8).hex(), *[leg(MEMBER, MEMBER, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)])

    try:
        c.up()
        for _ in range(1000):
            if is_full():
                break
            trade()
        else:
            raise AssertionError("the disk did not fill")
        if os.environ.get("STOP"):
            c.kill(TWIN)
        for n in range(90):
            if n == 40 and TWIN not in c.processes:
                c.start(TWIN)
            trade()
            time.sleep(1.5)
        if c.becomes_ready(TWIN, 5):
            return "the twin has pruned its history, and serves again"
        c.kill(TWIN)
        c.start(TWIN)
        is_cured = c.becomes_ready(TWIN, 10)
        size = subprocess.run(["du", "-sm", f"{c.dir}/nodes/{MEMBER}/data/store"], capture_output=True, text=True, check=False).stdout.split()[0]
        what = f"it waits for {c.health(TWIN)['waiting_for']}, while the member's store is {size} MB of 32"
        raise Broken(f"over two periods of history after the twin's disk filled, {what}. Ready after a restart: {is_cured}")
    finally:
        c.kill(*list(c.processes))
        subprocess.run(["umount", data], check=False)


run(scenario)
