#!/usr/bin/env python3
"""import.md: other columns are passed over, and only a cell's own further lines may not read as a row. What worked with the last release
keeps working. (N9, N120)

Trigger: a sound file has the columns owner, instrument, amount, address, currency and value, and an address of two lines without any comma.
`import` refuses it. Format 5 takes it, and so did the build before the fix of 3800.

Cause: `may_hide_rows` in crates/input/src/csv.rs now joins the cell's last line to the cells after it in every column. `London,EUR,9950` then
names a known instrument, although no party is called London.

CONTROL=1 puts the address on one line.
"""
import os
from pathlib import Path

from harness import Broken, Cluster, run


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    address = "1 High Street London" if os.environ.get("CONTROL") else "1 High Street\nLondon"
    file = Path(c.root + "/positions.csv")
    file.write_text(f'owner,instrument,amount,address,currency,value\nbank-a,XS1,100,"{address}",EUR,9950\n')
    for words in ["--consent", "--as", "bank-a"], ["--as", "registrar"]:
        said = c.cli("import", str(file), "--rows", "1", *words, check=False)
        if "error[" in said:
            raise Broken("a sound file is refused" + said.split("positions.csv")[1].splitlines()[0])
    return "the position was imported"


run(scenario)
