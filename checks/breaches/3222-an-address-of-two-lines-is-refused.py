#!/usr/bin/env python3
"""docs/integrate/import.md: other columns "are passed over", and a quoted cell is refused only if one of its further lines has "as many
separators as a row" (N121, N9).

A spreadsheet's file has an address of two lines, with no separator in it, and then a city, a postcode and a country. It is sound CSV,
and format 5 imports it. Since the fix of 2800 it is refused. So is any line break in a cell after the columns that are read, if as many
cells follow it as are read. For `add-parties`, two are enough.

Cause: `CsvFile::may_hide_rows` in crates/input/src/csv.rs adds the cells after the quoted one to its last line, and compares that with
the columns that are read, and not with a row. CONTROL=1 writes the address on one line."""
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
        said = c.cli("import", c.root + "/positions.csv", "--rows", "1", *words, check=False)
        if "error[" in said:
            assert "INVALID_REQUEST" in said, said
            return said.split("positions.csv")[1].splitlines()[0], None
    balances = json.loads(c.cli("balances", "--as-issuer", "--as", "registrar", "--json"))["balances"]
    return said.splitlines()[0], {it["owner"]: int(it["amount"]) for it in balances}


def scenario():
    address = "Fund House High Street" if CONTROL else "Fund House\nHigh Street"
    said, held = imported(f'owner,instrument,amount,address,city,postcode,country\r\npension,XS1,300,"{address}",Leeds,LS1 4AP,UK\r\n')
    if held != {"pension": 300}:
        raise Broken("a sound file is refused" + said)
    return "the row was imported"


run(scenario)
