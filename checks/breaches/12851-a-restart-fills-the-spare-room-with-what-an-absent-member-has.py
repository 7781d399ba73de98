#!/usr/bin/env python3
"""O21; docs/operate/recovery.md: sequencers keep spare copies "of what no backup covers" and "of what members' own disks lack". Only beyond
`retention.spare_bytes` of that are senders stopped, with `SPARE_FULL`.

Trigger: bank-b has received more than `spare_bytes` in the last day, and has all of it on its disk and in its backups. Its node goes down. The sequencers
restart together, with their disks, as after a power cut. Half a minute later they raise `SPARE_FULL`, although bank-b lacks next to nothing, and
instructions for it are refused until it is back.

Cause: that of 12850. A restart forgets `HintedHandoff::synced`, and `Refill` reads the absent member's whole day of grace back into the spare room.

CONTROL=1 sets `archive_ms` one second below its default, which leaves the day of grace out. Sizes are small only to save time."""
import os
import time

from disaster import SEQUENCERS, all_ready
from full_archive import once
from harness import FAR, Broken, Cluster, leg, run, until

SETTINGS = "backup_interval_ms = 1000\n[retention]\nsegment_ms = 1000\nlocal_bytes = 20_000\nspare_bytes = 2_000_000\n"


def scenario():
    c = Cluster({"central-bank": 1, "bank-b": 1}, SETTINGS + ("archive_ms = 59_000\n" if os.environ.get("CONTROL") else ""), sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-b", 5)
    for number in range(120):
        c.settle("central-bank", f"day-{number}", *[leg("central-bank", "bank-b", 1, kind="KIND_ISSUE", memo="x" * 4000)] * 8)
    c.traffic(70, legs=1, pause=0.5)
    c.kill("bank-b")
    c.nodes.remove("bank-b")

    def instruct(name):
        legs = [leg("central-bank", "bank-b", 1)]
        try:
            return once(c, "central-bank", "instruct", party="central-bank", coordinator="bank-b", trade_id=name, legs=legs, settle_by=FAR).get("error")
        except TimeoutError:
            return "no answer in 30 s"

    assert not instruct("before")
    c.traffic(3, legs=1, pause=0.5)
    c.kill(*SEQUENCERS)
    c.start(*SEQUENCERS)
    assert until(lambda: all_ready(c), 60)
    time.sleep(45)
    refusal = instruct("after")
    alarms = {c.health(node).get("alarms", {}).get("SPARE_FULL") for node in SEQUENCERS} - {None}
    if alarms or refusal:
        raise Broken(f"bank-b lacks one small instruction. The next gets {refusal}, and the alarms are {alarms}")
    return "the spare room has only what bank-b lacks"


run(scenario)
