#!/usr/bin/env python3
"""docs/integrate/import.md: `--consent` "leaves alone a mandate that covers the position, and never replaces one that does not". docs/integrate/api.md:
"A grant never undoes a change that its caller had not seen".

A holder consents to a file of 6,000 positions. While that runs, another clerk gives the issuer a mandate to receive and redeem the last instrument.
Both succeed, and the clerk's mandate is gone: the import has replaced it with its own, which only receives the position.

Cause: `give` in crates/harbourline/src/commands/trading/import/consent.rs decides on one listing, and then calls `set_mandates`, which takes a fresh
`as_of` for each thousand grants. This is 2012 in another command. CONTROL=1 has the clerk go first."""
import os
import subprocess
from pathlib import Path

from harness import BINARY, FAR, Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))
NAMES = [f"B{number:04}" for number in range(6000)]


def scenario():
    # The first position has an issuer of its own, so that a short listing shows when the import has begun to grant.
    issuers = {name: "registrar" if place else "central-bank" for place, name in enumerate(NAMES)}
    listed = "".join(f'[[instrument]]\nname = "{name}"\nkind = "bond"\nissuer = "{issuer}"\n' for name, issuer in issuers.items())
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1}, listed, sequencers=4)
    c.up()
    file = Path(c.root, "positions.csv")
    file.write_text("owner,instrument,units\n" + "".join(f"bank-a,{name},5\n" for name in NAMES))

    def clerk():
        mandate = {"grantee": "registrar", "instruments": NAMES[-1:], "rights": ["RIGHT_RECEIVE", "RIGHT_REDEEM"], "limit": 1000, "expires_at": FAR}
        return int(c.call("bank-a", "set-mandates", grantor="bank-a", grant=[mandate])["offset"])

    def mandates(grantee):
        return c.call("bank-a", "mandates", grantor="bank-a", grantee=grantee)["mandates"]

    if CONTROL:
        clerk()
    command = c.processes["import"] = subprocess.Popen([BINARY, "import", file, "--consent", "--dir", c.dir, "--as", "bank-a"], stdout=subprocess.DEVNULL)
    if not CONTROL:
        while not mandates("central-bank"):
            assert command.poll() is None, "the import has failed"
        clerk()
        assert command.poll() is None, "the clerk came too late"
    code = command.wait(120)
    [last] = [it for it in mandates("registrar") if NAMES[-1] in it["instruments"]]
    if last["limit"] != "1000":
        raise Broken(f"the import ended with {code}, and the clerk's confirmed mandate now has the limit {last['limit']} and the rights {last['rights']}")
    return "the clerk's mandate stands"


run(scenario)
