#!/usr/bin/env python3
"""docs/integrate/import.md: an import issues what is missing, or is cut short and says so. This is what the fix of 4024 leaves.

A token may make 20 calls a second, with a burst of one second. It imports one position for each of 40 issuers of its node. The command neither ends nor
issues anything, and keeps the token's quota used up. Before that fix it ended with QUOTA_EXCEEDED.

Cause: `issue` (harbourline/src/commands/trading/import/issuing.rs) waits for the quota around the whole of `accounts`, which makes a call for each issuer
and page. So each try begins again with the first, on an empty burst. CONTROL=1 keeps the default quota."""
import os
import subprocess
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

CONTROL = bool(os.environ.get("CONTROL"))
ISSUERS = [f"issuer-{number}" for number in range(40)]


def scenario():
    c = Cluster({"registrar": 1}, sequencers=4)
    settings, profile = Path(c.dir, "nodes/registrar/node.toml"), Path(c.dir, "clients/participants/desk.toml")
    if not CONTROL:
        settings.write_text(settings.read_text().replace("calls_per_s = 5000", "calls_per_s = 20").replace("burst_seconds = 60", "burst_seconds = 1"))
    c.up()
    file = Path(c.root, "rows.csv")
    file.write_text("name,host\n" + "".join(f"{it},registrar\n" for it in ISSUERS))
    c.cli("govern", "add-parties", file)
    file.write_text("name,kind,issuer\n" + "".join(f"B{number},bond,{it}\n" for number, it in enumerate(ISSUERS)))
    c.cli("govern", "add-instruments", file)
    token = c.cli("token", settings, *(word for it in ISSUERS for word in ("--act", it))).split()[0]
    profile.write_text(Path(c.dir, "clients/participants/registrar.toml").read_text().replace(c.setting("clients/participants/registrar.toml", "token"), token))
    file.write_text("owner,instrument,units\n" + "".join(f"{it},B{number},5\n" for number, it in enumerate(ISSUERS)))
    command = c.processes["import"] = subprocess.Popen([BINARY, "import", file, "--profile", profile], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if not until(lambda: command.poll() is not None, 45):
        raise Broken("an import of 40 positions, which takes some 150 calls, has not ended after the quota for 900")
    said = " ".join(command.stdout.read().split())
    assert command.returncode == 0, said
    return said


run(scenario)
