#!/usr/bin/env python3
"""docs/integrate/iso20022.md: "Other users never get in".

The outbox belongs to another user than the gateway's, and is open to all. The gateway must not go on. This script needs root.
Cause: only its owner can change a folder's mode (`make_private` in crates/iso20022/src/folder.rs). CONTROL=1 gives it to the gateway's user."""
import os
import shutil
import subprocess
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

NOBODY = 65534


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    os.chmod(c.root, 0o755)
    home = Path(shutil.copytree(c.dir + "/clients", c.root + "/home"))
    shutil.copy(BINARY, home / "harbourline")
    (outbox := home / "outbox").mkdir()
    outbox.chmod(0o777)
    for path in home, *home.iterdir():
        if path != outbox or os.environ.get("CONTROL"):
            os.chown(path, NOBODY, -1)
    words = [home / "harbourline", "iso20022", home, "--profile", home / "bank-a.toml"]
    c.processes["gateway"] = subprocess.Popen(words, user=NOBODY, cwd=home)
    assert until(lambda: list(outbox.glob("*.xml")) or c.processes["gateway"].poll() is not None, 30)
    if list(outbox.glob("*.xml")) and outbox.stat().st_mode & 0o007:
        raise Broken("the gateway writes to an outbox in which all users can list and delete its messages")
    return "other users are kept out"


run(scenario)
