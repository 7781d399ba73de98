#!/usr/bin/env python3
"""docs/integrate/import.md: an import issues what is missing, or is cut short and says so. This is what the fix of 4207 leaves.

An issuer has 30,000 accounts. Under a quota of one call a second, an import of one more position neither ends nor issues it.

Cause: `accounts` (harbourline/src/commands/trading/import/issuing.rs) begins again at the issuer's first page whenever the quota refuses one.
CONTROL=1 leaves out those accounts."""
import os
import subprocess
from pathlib import Path

from harness import BINARY, Broken, Cluster, run, until

BONDS = [f"B{number}" for number in range(1 if os.environ.get("CONTROL") else 30000)]


def scenario():
    c = Cluster({"registrar": 1}, sequencers=4)
    c.up()
    file, settings = Path(c.root, "rows.csv"), Path(c.dir, "nodes/registrar/node.toml")
    file.write_text("name,kind,issuer\n" + "".join(f"{it},bond,registrar\n" for it in BONDS))
    c.cli("govern", "add-instruments", file)
    file.write_text("owner,instrument,units\n" + "".join(f"registrar,{it},5\n" for it in BONDS))
    c.cli("import", file, "--as", "registrar")
    c.kill("registrar")
    settings.write_text(settings.read_text().replace("calls_per_s = 5000", "calls_per_s = 1").replace("burst_seconds = 60", "burst_seconds = 8"))
    c.up("registrar")
    file.write_text("owner,instrument,units\nregistrar,XS1,5\n")
    command = c.processes["import"] = subprocess.Popen([BINARY, "import", file, "--dir", c.dir, "--as", "registrar"])
    if not until(lambda: command.poll() is not None, 90):
        raise Broken("an import of one position has not ended after the quota for 90 calls")
    assert command.returncode == 0
    return "the import ended"


run(scenario)
