#!/usr/bin/env python3
"""docs/operate/runbook.md, DISK_LOW: "A node whose disk is full stops, and carries on once there is room." This is what the fix of 4043 leaves.

A released member's disk is full until what it has missed takes over half of `retention.spare_bytes`, which is small here to save time. It never serves again.

Cause: the sequencers bound their spare copies for released members, lest a hostile one fill them.
It mounts a tmpfs, so it needs root. CONTROL=1 keeps the default room."""
import os

from full_disk import fill_a_members_disk
from harness import run

run(lambda: fill_a_members_disk("" if os.environ.get("CONTROL") else "spare_bytes = 1000000"))
