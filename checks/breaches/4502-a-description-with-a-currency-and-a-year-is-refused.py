#!/usr/bin/env python3
"""docs/integrate/import.md: a sound CSV file with a cell of several lines asks for `--rows`, and is imported with it.

A position has a quoted description of two lines, which begins `Bund, EUR, 2031`. The file is refused for a stray quote.

Cause: that line reads as a row with an instrument and an amount. CONTROL=1 leaves out the commas."""
import os
from pathlib import Path

from harness import Broken, Cluster, run


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1}, sequencers=4)
    c.up()
    file, line = Path(c.root, "positions.csv"), "Bund EUR 2031" if os.environ.get("CONTROL") else "Bund, EUR, 2031"
    file.write_text(f'owner,description,instrument,units\nregistrar,"{line}\nsenior unsecured",XS1,5\n')
    said = c.cli("import", file, "--as", "registrar", check=False)
    if "line 2" not in said or "--rows" not in said:
        raise Broken("the command has guessed, or has not said what it needs: " + " ".join(said.split()))
    said = c.cli("import", file, "--rows", "1", "--as", "registrar", check=False)
    if "error[" in said:
        raise Broken("a sound file was refused: " + " ".join(said.split()))
    assert c.balance("registrar", "XS1") == 5, said
    return "the position was imported"


run(scenario)
