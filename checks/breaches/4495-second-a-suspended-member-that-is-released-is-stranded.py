#!/usr/bin/env python3
"""A member that has kept its disk catches up by itself.

A member's node is down while it is sent more than half of `retention.spare_bytes`, which is small here to save time. Governance suspends and
releases it, and later undoes both. Its node never serves again. With CONTROL=1 it is suspended and not released.

Cause: the archive prunes what a member that has left (`MemberPolicy::has_left`) lacks, and nothing can rebuild a node without that."""
import os

from harness import Broken, Cluster, leg, run

NODE = "bank-a"


def scenario() -> str:
    c = Cluster({"central-bank": 1, NODE: 1}, "backup_interval_ms = 2000\n[retention]\nsegment_ms = 2000\narchive_ms = 4000\nlocal_bytes = 50000\nspare_bytes = 1000000")
    c.up()
    c.fund(NODE, 1000)
    c.kill(NODE)
    for n in range(8):
        legs = [leg("central-bank", NODE, 1, kind="KIND_ISSUE", memo=os.urandom(2000).hex()) for _ in range(32)]
        c.call("central-bank", "instruct", party="central-bank", coordinator="central-bank", trade_id=f"t{n}", legs=legs, settle_by=c.now("central-bank") + 60 * 10**6)
    c.cli("govern", "suspend", "--member", NODE)
    is_released = not os.environ.get("CONTROL")
    if is_released:
        c.cli("govern", "release-archive", NODE)
    c.traffic(30, pause=0.3)
    if is_released:
        c.cli("govern", "release-archive", NODE, "--undo")
    c.cli("govern", "restore", "--member", NODE)
    c.start(NODE)
    if c.becomes_ready(NODE, 40):
        return f"the member serves, and has {c.balance(NODE)} EUR"
    health = c.health(NODE)
    assert health.get("alarms"), health
    raise Broken(f"the node has kept its disk, and waits for {health['waiting_for']}, with {list(health['alarms'])}")


run(scenario)
