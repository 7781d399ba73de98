#!/usr/bin/env python3
"""Other columns of a CSV file are passed over, and what worked with the last release keeps working (N9).

The fix of 3221 has caused this, and its entry records no cost. `govern add-parties` refuses a sound file in which an address has a line
such as "Boston, MA". Format 5 takes the file, and so did the build before that fix.

Cause: for `add-parties`, `CsvFile::may_be_row` in crates/input/src/csv.rs takes any two single words for a name and a host, although no
member is called "MA". CONTROL=1 leaves out the comma."""
import os
from pathlib import Path

from harness import Broken, Cluster, run

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    c = Cluster({"bank-a": 1}, sequencers=4)
    c.up()
    town = "Boston MA" if CONTROL else "Boston, MA"
    Path(c.root + "/parties.csv").write_text(f'name,host,address\na-fund,bank-a,"1 High Street\n{town}\nUSA"\n')
    said = c.cli("govern", "add-parties", c.root + "/parties.csv", "--rows", "1", check=False)
    if "error[" in said:
        raise Broken("a sound file is refused" + said.split("parties.csv")[1].splitlines()[0])
    return "the party was added"


run(scenario)
