#!/usr/bin/env python3
"""G16: an import "issues each position exactly once, however it is cut short, sorted and repeated. A wrong file changes nothing."
N121: only titles, empty rows, other columns and zero amounts are passed over.

The file has gone through `sort`, or a spreadsheet's sort that took the header for data. So `owner,instrument,amount` stands between the
holders m and p. Every position above it is dropped without a word, and the command exits with 0. `add-parties` and `add-instruments`
have the same reader. Importing all rows, or refusing the file, would both be right.

Cause: `CsvFile::open` in crates/input/src/csv.rs takes up to 64 KiB of lines before the header for titles, even if they read as rows.
CONTROL=1 keeps the header on top."""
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
    amounts = {"zeta": 400, "a-fund": 100, "pension": 300, "m-fund": 200}
    header, rows = ["owner,instrument,amount\n"], [f"{owner},XS1,{amount}\n" for owner, amount in amounts.items()]
    said, held = imported("".join(header + sorted(rows) if CONTROL else sorted(header + rows)))
    if held is None:
        return "the file is refused" + said
    if held != amounts:
        raise Broken(f"the command succeeded with {said!r}, and dropped {sorted(set(amounts) - set(held))}")
    return "every row was imported"


run(scenario)
