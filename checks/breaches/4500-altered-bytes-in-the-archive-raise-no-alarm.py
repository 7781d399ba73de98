#!/usr/bin/env python3
"""docs/operate/runbook.md, ARCHIVE_GAP: the leader names the members whose trades the archive has lost. This is what the fix of 2003 leaves.

A member is away, and a segment with a notice for it is damaged beyond its directory. No alarm is raised while nobody reads it.

Cause: the leader compared only the segments' names and sizes. CONTROL=1 deletes those segments instead."""
import os
from pathlib import Path

from disaster import SEQUENCERS
from harness import FAR, Broken, Cluster, leg, run

SETTINGS = "backup_interval_ms = 500\n[retention]\nsegment_bytes = 65536\nlocal_bytes = 131072\nspare_bytes = 0"


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, SETTINGS, sequencers=len(SEQUENCERS))
    c.up()
    c.fund("bank-a", 1)
    c.traffic(3, pause=0.1)
    c.kill("bank-a")
    c.traffic(2, pause=0.1)
    since = c.now("central-bank")
    c.traffic(2, pause=0.1)
    legs = [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE")]
    assert "error" not in c.call("central-bank", "instruct", party="central-bank", coordinator="bank-a", trade_id="t", legs=legs, settle_by=FAR)
    c.traffic(5, pause=0.1)
    segments = [it for it in Path(c.dir, "objects/archive/segments").iterdir() if it.name.isdigit() and int(it.name) > since]
    assert segments
    c.traffic(10, pause=0.1)  # The sequencers' own logs move on.
    for segment in segments:
        if os.environ.get("CONTROL"):
            segment.unlink()
        else:
            segment.write_bytes(segment.read_bytes()[:256].ljust(segment.stat().st_size, b"\0"))

    def is_raised():
        return any("ARCHIVE_GAP" in c.health(node).get("alarms", ()) for node in c.nodes)

    c.traffic(30, legs=1, pause=0.5, stop=is_raised)
    if not is_raised():
        raise Broken(f"{len(segments)} segments have been damaged for 30 s, and no node raises ARCHIVE_GAP")
    return "ARCHIVE_GAP was raised"


run(scenario)
