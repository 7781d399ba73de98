#!/usr/bin/env python3
"""X34, X36: every row is checked before anything changes, and missing consent is an error of that check.

A holder has let the registrar issue up to 1,000 to it, and has received 400. The registrar checks a file with 900 more. With CONTROL=1 it has 600.

Cause: only the holder's node shows what a mandate has used."""
from connectors import CONTROL, command
from harness import Broken, Cluster, run
from services import write


def scenario() -> str:
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.cli("mandate", "grant", "registrar", "XS1", "--rights", "receive", "--total-limit", "1000", "--for", "1d", "--as", "bank-a")
    c.cli("issue", "400", "XS1", "--to", "bank-a", "--as", "registrar")
    assert "offset" in c.call("bank-a", "set-account", party="bank-a", account="bank-a/client", state="STATE_OPEN")
    file = write(c.root + "/positions.csv", f"owner,instrument,units\nbank-a/client,XS1,{600 if CONTROL else 900}\n")
    if command(c, "import", file, "--check", "--as", "registrar")[0]:
        return "--check refuses the file"
    code, said = command(c, "import", file, "--as", "registrar")
    if code:
        assert "NO_MANDATE" in said, said
        raise Broken("--check passes the file, and the import fails with NO_MANDATE")
    return "the file that --check has passed is imported"


run(scenario)
