#!/usr/bin/env python3
"""docs/integrate/import.md: "the command checks every row", and a stray quote cannot swallow the rows after it (N120, N121).

This is what the fix of 2800 has left. Rows may leave out their last, empty cells, and here they have no `isin`. One note opens a quote,
and a later one ends with one. The three rows between are taken for part of the first note, and the command exits with 0. The optional
last columns of `add-parties` and `add-instruments` go through the same code. Importing all rows, or refusing the file, would both be right.

Cause: `CsvFile::may_hide_rows` in crates/input/src/csv.rs counts a line as a row only if it reaches the last column that is read, even
an optional one. `advance` takes shorter rows. CONTROL=1 leaves out the quotes."""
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
    text = 'owner,instrument,amount,note,isin\na-fund,XS1,100,"Northern Fu\nm-fund,XS1,200,pledged\npension,XS1,300,free\nzeta,XS1,400,disk 3.5"\n'
    said, held = imported(text.replace('"', "") if CONTROL else text)
    if held is None:
        return "the file is refused" + said
    if held != {"a-fund": 100, "m-fund": 200, "pension": 300, "zeta": 400}:
        raise Broken(f"the command succeeded with {said!r}, and the register of four holders is {held}")
    return "every row was imported"


run(scenario)
