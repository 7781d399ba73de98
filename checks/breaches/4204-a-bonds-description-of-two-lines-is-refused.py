#!/usr/bin/env python3
"""docs/integrate/import.md: a quoted cell is refused only if one of its *further* lines reads as a row, "where the ledger knows the owner".

A sound file has a bond's description, of two lines, before its instrument. The first line names the currency or the ISIN after a comma, and no line
names an owner. `import` refuses the file, which the last release took.

Cause: since the fix of 4100, `may_hide_rows` (input/src/csv.rs) refuses a cell whose first line would put any known instrument, or any ISIN, in that
column, even if nothing else about it or the next line could be a row. CONTROL=1 leaves the currency out."""
import os
from pathlib import Path

from harness import Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    file, word = Path(c.root, "positions.csv"), "annual" if CONTROL else "EUR"
    file.write_text(f'owner,description,instrument,units\nbank-a,"Bund 2031, {word}, fixed rate\nsenior unsecured",XS1,5\n')
    c.grant("bank-a", "registrar", "XS1")
    said = c.cli("import", file, "--rows", "1", "--as", "registrar", check=False)
    if "error[" in said:
        raise Broken("a sound file was refused: " + " ".join(said.split()))
    assert c.call("registrar", "balances", party="registrar", as_issuer=True)["balances"], said
    return "the position was imported"


run(scenario)
