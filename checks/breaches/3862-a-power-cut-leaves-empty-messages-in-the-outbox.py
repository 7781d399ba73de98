#!/usr/bin/env python3
"""iso20022.md: "An outbox file appears whole, and is yours to delete."

The power fails just after the gateway has published twenty answers. Their names have reached the disk, and their contents have not.
A reader that starts before the gateway takes empty files for its messages.

Cause: `draft` in crates/iso20022/src/outbox.rs does not sync a file before it is renamed. power.c does not see the later sync of the
whole file system, so the cut counts as coming before that. CONTROL=1 only kills the gateway. Needs a C compiler, for power.py."""
from pathlib import Path

import power
from harness import *


class Machine(power.Cluster):
    """Only the gateway's outbox loses power."""

    start, cli = Cluster.start, Cluster.cli

    def disk_of(self, path: str) -> str:
        return "gateway" if "/gateway/outbox" in path else "shared"


def scenario() -> str:
    c = Machine({"registrar": 1}, sequencers=4)
    c.up()
    folder = Path(c.root, "gateway")
    for name in "inbox", "outbox", "state":
        (folder / name).mkdir(parents=True)
    for number in range(20):
        (folder / f"inbox/{number}.xml").write_text("<Document/>")
    words = [BINARY, "iso20022", str(folder), "--dir", c.dir, "--as", "registrar"]
    c.processes["gateway"] = subprocess.Popen(words, env=c.env("gateway"), stderr=subprocess.DEVNULL)
    assert until(lambda: len(list(folder.glob("outbox/*.xml"))) >= 20, 60)
    c.cut("gateway", loss=0 if os.environ.get("CONTROL") else 1)
    files = list(folder.glob("outbox/*.xml"))
    assert files
    if torn := [file for file in files if b"</Document>" not in file.read_bytes()]:
        raise Broken(f"{len(torn)} of {len(files)} files in the outbox are not whole")
    return "every file in the outbox is whole"


run(scenario)
