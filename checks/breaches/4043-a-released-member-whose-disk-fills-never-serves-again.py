#!/usr/bin/env python3
"""recovery.md, A member that holds up pruning: "A released member loses nothing while it keeps running and keeps its disk" (S7).
runbook.md, DISK_LOW: "A node whose disk is full stops, and carries on once there is room."

A member has been released, and is paid now and then. Another file fills its disk for 45 s, and is then deleted. Its process has run
throughout and its disk is sound, yet it waits with BACKUP_DAMAGED for good, and its parties' holdings can never move again.

Cause: the archive prunes a released member's envelopes by their age alone, although that member is connected, and keeps asking for them.

It mounts a tmpfs, so it needs root. CONTROL=1 leaves the disk its room, and CONTROL=2 leaves out the release."""
import os

from full_disk import fill_a_members_disk
from harness import run

CONTROL = os.environ.get("CONTROL")

run(lambda: fill_a_members_disk(is_released=CONTROL != "2", fills=CONTROL != "1"))
