#!/usr/bin/env python3
"""docs/integrate/import.md: "the command checks every row" (N120, N121).

This is what the fix of 3220 has left. A sound file has been sorted with its header, and the rows above that have addresses of two lines.
They are dropped as titles, and the command exits with 0.

Cause: `CsvFile::open_shaped` in crates/input/src/csv.rs judges each line above the header by itself, and not each record.
CONTROL=1 has each address on one line."""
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
    address = '"Fund House Leeds"' if CONTROL else '"Fund House\nLeeds"'
    said, held = imported(f"a-fund,{address},XS1,100\nm-fund,{address},XS1,200\nowner,address,instrument,amount\nzeta,{address},XS1,400\n")
    if held is None:
        return "the file is refused" + said
    if held != {"a-fund": 100, "m-fund": 200, "zeta": 400}:
        raise Broken(f"the command succeeded with {said!r}. a-fund should hold 100, m-fund 200 and zeta 400, and the register is {held}")
    return "every row was imported"


run(scenario)
