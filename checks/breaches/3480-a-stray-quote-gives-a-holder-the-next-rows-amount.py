#!/usr/bin/env python3
"""docs/integrate/import.md: "the command checks every row", and a stray quote cannot swallow the rows after it (N120, N121).

The fix of 3222 has brought this back: the build before it refused the file. One name has lost its closing quote, and the next, which has a
comma, its opening one. The first holder is issued the second's amount, the second gets nothing, and the command exits with 0.

Cause: `may_hide_rows` in crates/input/src/csv.rs splits the cell's first and last lines at every separator. A comma in either name shifts
the columns, so the line no longer reads as a row. CONTROL=1 leaves out the comma."""
import json
import os
from pathlib import Path

from harness import Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def imported(text):
    """Imports positions of a-fund, m-fund, pension and zeta. Returns what the command said, and the register or None if it failed."""
    c = Cluster({"registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    Path(c.root + "/parties.csv").write_text("name,host\na-fund,bank-a\nm-fund,bank-a\npension,bank-a\nzeta,bank-a\n")
    c.cli("govern", "add-parties", c.root + "/parties.csv")
    Path(c.root + "/positions.csv").write_bytes(text.encode())
    for words in ["--consent", "--profile", c.dir + "/clients/participants/bank-a.toml"], ["--as", "registrar"]:
        said = c.cli("import", c.root + "/positions.csv", *words, check=False)
        if "error[" in said:
            assert "INVALID_REQUEST" in said, said
            return said.split("positions.csv")[1].splitlines()[0], None
    balances = json.loads(c.cli("balances", "--as-issuer", "--as", "registrar", "--json"))["balances"]
    return said.splitlines()[0], {it["owner"]: int(it["amount"]) for it in balances}


def scenario():
    text = 'owner,name,instrument,amount\na-fund,"Northern Fu,XS1,100\nm-fund,Smith, Jones",XS1,200\nzeta,Zeta,XS1,400\n'
    said, held = imported(text.replace("Smith,", "Smith") if CONTROL else text)
    if held is None:
        return "the file is refused" + said
    if held != {"a-fund": 100, "m-fund": 200, "zeta": 400}:
        raise Broken(f"the command succeeded with {said!r}. a-fund should hold 100, m-fund 200 and zeta 400, and the register is {held}")
    return "every row was imported"


run(scenario)
