#!/usr/bin/env python3
"""docs/operate/runbook.md, ARCHIVE_GAP: the leader names a member whose envelopes the archive lacks.

A member is down for so long that the archive keeps its envelopes apart. That object is deleted. Nothing says so while it could
still be put back. Retention is small only to save time. With CONTROL=1 the object is cut short instead.

Cause: the scrub reads back only the objects that are listed, and nothing checks that a member's follow one another."""
import os
from pathlib import Path

from harness import FAR, Broken, Cluster, leg, run, until


def scenario() -> str:
    c = Cluster({"central-bank": 1, "bank-a": 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 1000\narchive_ms = 1000\nlocal_bytes = 50000")
    c.up()
    c.fund("bank-a", 1000)
    c.kill("bank-a")

    def kept() -> list[Path]:
        return sorted(it for it in Path(c.dir, "objects/archive/kept").rglob("*") if it.is_file())

    def write_to_it() -> None:
        legs = [leg("central-bank", "bank-a", 1, kind="KIND_ISSUE")]
        c.call("central-bank", "instruct", party="central-bank", coordinator="bank-a", trade_id=os.urandom(8).hex(), legs=legs, settle_by=FAR)
        c.traffic(1, pause=0.3)

    def is_named() -> bool:
        write_to_it()
        return any("ARCHIVE_GAP" in c.health(it).get("alarms", ()) for it in c.nodes if it.startswith("sequencer-"))

    assert until(lambda: is_named() or kept(), 240) and not is_named(), kept()
    if os.environ.get("CONTROL"):
        os.truncate(kept()[0], 10)
    else:
        kept()[0].unlink()
    if not until(is_named, 60):
        raise Broken("60 s after an object that only an absent member needs was lost, no sequencer has raised ARCHIVE_GAP")
    return "the leader has raised ARCHIVE_GAP"


run(scenario)
