#!/usr/bin/env python3
"""docs/integrate/import.md: "If it is cut short, run it again. It then issues only what is missing". docs/integrate/errors.md: `retryable` says that the same call can succeed later.

An issuer's token may make 20 calls a second, with the default burst of a minute. It imports one position for each of 1,500 holders. Every run ends with
QUOTA_EXCEEDED and the advice to try again, and none issues anything, even with the whole burst at hand.

Cause: `uncovered` in crates/harbourline/src/commands/trading/import/consent.rs makes one call for each holder before anything is issued, and unlike
the trades does not wait for the quota. CONTROL=1 keeps the default quota."""
import os
from pathlib import Path

from harness import Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
HOLDERS = [f"holder-{number}" for number in range(1500)]


def scenario():
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    settings, profile = Path(c.dir, "nodes/registrar/node.toml"), Path(c.dir, "clients/desk.toml")
    if not CONTROL:
        settings.write_text(settings.read_text().replace("calls_per_s = 5000", "calls_per_s = 20"))
    token = c.cli("token", settings, "--act", "registrar").split()[0]
    profile.write_text(Path(c.dir, "clients/registrar.toml").read_text().replace(c.setting("clients/registrar.toml", "token"), token))
    c.up()
    parties, positions = Path(c.root, "parties.csv"), Path(c.root, "positions.csv")
    parties.write_text("name,host\n" + "".join(f"{it},bank-a\n" for it in HOLDERS))
    positions.write_text("owner,instrument,units\n" + "".join(f"{it},XS1,5\n" for it in HOLDERS))
    c.cli("govern", "add-parties", parties)
    c.fund("bank-a", 1, "XS1", "registrar")
    c.cli("import", positions, "--consent", "--profile", c.dir + "/clients/participants/bank-a.toml")
    for _ in range(3):
        said = c.cli("import", positions, "--profile", profile, check=False)
        if len(c.call("registrar", "balances", party="registrar", as_issuer=True)["balances"]) > 1:
            return "the import got on"
        assert "QUOTA_EXCEEDED" in said, said
        c.kill("registrar"), c.up("registrar")  # This fills the burst again, as a minute's wait would.
    raise Broken("three runs with a full burst each issued nothing: " + " ".join(said.split()))


run(scenario)
