#!/usr/bin/env python3
"""O21; docs/operate/recovery.md: "Losing the object store costs no trade while every participant keeps its disk, however far behind it is",
and once `resume-log` has succeeded "a sequencer again has what absent members lack".

Trigger: bank-b has received more than `retention.spare_bytes` in the last day, and has all of it on its disk and in its backups. Its node goes down,
and misses a few small instructions. The sequencers' disks are lost, and the log is resumed. 45 s later the store is lost, and replaced as documented.
bank-b never serves again.

Cause: no sequencer remembers how far an absent member's disk reaches (`HintedHandoff::synced`), so `Refill` reads its envelopes from the archive's beginning.
That was a minute before its last backup, and is now up to a day (replica/archiving/grace.rs). Envelopes that it has long had fill the room, oldest first.
`Refill::is_awaited` takes a full room for "has read all", and those that it lacks are never read.

CONTROL=1 sets `archive_ms` one second below its default, which leaves the day of grace out. Sizes are small only to save time, and FULL_SIZE=1 keeps the defaults."""
import os
import time
from concurrent.futures import ThreadPoolExecutor

from disaster import SEQUENCERS, all_ready, resume_log
from harness import FAR, Broken, Cluster, leg, run, until

IS_FULL_SIZE = bool(os.environ.get("FULL_SIZE"))
SIZES = "" if IS_FULL_SIZE else "segment_ms = 1000\nlocal_bytes = 20_000\nspare_bytes = 2_000_000\n"
SETTINGS = "backup_interval_ms = 1000\n[retention]\n" + SIZES + ("archive_ms = 59_000\n" if os.environ.get("CONTROL") else "")


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, SETTINGS, sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-b", 5)
    count = 9000 if IS_FULL_SIZE else 120
    if IS_FULL_SIZE:
        c.cli("govern", "set-quota", "central-bank", "--bytes-per-s", "50000000", "--burst-bytes", "50000000")
    legs = [leg("central-bank", "bank-b", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 8
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda number: c.settle("central-bank", f"day-{number}", *legs), range(count)))
    time.sleep(100 if IS_FULL_SIZE else 70)
    c.kill("bank-b")
    c.nodes.remove("bank-b")
    for number in range(35 if IS_FULL_SIZE else 10):
        c.call("bank-a", "instruct", party="bank-a", coordinator="bank-b", trade_id=f"t{number}", legs=[leg("bank-a", "bank-b", 1)], settle_by=FAR)
        c.traffic(1, legs=2, pause=0.2)
    c.kill(*SEQUENCERS)
    c.wipe(*SEQUENCERS)
    c.start(*SEQUENCERS)
    assert until(lambda: all("LOG_LOST" in c.health(node).get("alarms", ()) for node in SEQUENCERS), 30)
    resume_log(c)
    assert until(lambda: all_ready(c), 60)
    time.sleep(float(os.environ.get("WAIT", "45")))
    alarms = {name for node in SEQUENCERS for name in c.health(node).get("alarms", ())}
    os.rename(c.dir + "/objects", c.root + "/lost")
    os.makedirs(c.dir + "/objects", exist_ok=True)
    c.cli("label-store", c.dir + "/nodes/sequencer-0/node.toml")
    time.sleep(6)
    c.start("bank-b")
    if not c.becomes_ready("bank-b", 30):
        raise Broken(f"bank-b has kept its disk, and waits for {c.health('bank-b')['waiting_for']}. Alarms before the store was lost: {alarms}")
    assert c.balance("bank-b") == 5 + 8 * count
    return "bank-b caught up"


run(scenario)
