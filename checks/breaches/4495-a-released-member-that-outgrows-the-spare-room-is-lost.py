#!/usr/bin/env python3
"""docs/operate/runbook.md, DISK_LOW: "A node whose disk is full stops, and carries on once there is room."

Governance tries to release a member that still trades. Its disk is then full until what it has missed takes over half of
`retention.spare_bytes`, which is small here to save time. It must serve again. It mounts a tmpfs, so it needs root. This case is fixed."""
from full_disk import fill_a_members_disk
from harness import run

run(lambda: fill_a_members_disk("spare_bytes = 1000000"))
