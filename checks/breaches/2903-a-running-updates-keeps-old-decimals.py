#!/usr/bin/env python3
"""directory.md: "the command line's tables" show amounts "with the decimals". governance.md: "every node takes it at one offset", and "New decimals change how amounts
are shown".

`harbourline updates --follow` has shown one trade in EUR. Governance then gives EUR its 2 decimals. A payment of 123.45 EUR comes over a minute later, and the
running command shows it as 12345 EUR, as it will every later one. A new run of the command shows 123.45.

The cause: `Quantities::learn` (harbourline/src/calls/quantities.rs) never looks an instrument up again, and `updates --follow` keeps one `Quantities` for good. The
gateway renews its cache each second, and the console each minute. With CONTROL=1 the decimals are given before the command starts."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1}, sequencers=4)
    c.up()
    give = lambda: c.cli("govern", "add-instrument", "EUR", "--kind", "cash", "--issuer", "central-bank", "--decimals", "2")
    if os.environ.get("CONTROL"):
        give()
    c.fund("bank-a", 700)
    shown = lambda: open(c.root + "/updates.txt").read()  # noqa: SIM115
    with open(c.root + "/updates.txt", "w") as file:
        c.processes["updates"] = subprocess.Popen([BINARY, "updates", "--follow", "--as", "bank-a"], env=dict(os.environ, HARBOURLINE_DIR=c.dir), stdout=file)
    assert until(lambda: "EUR" in shown(), 20), shown()
    give()
    time.sleep(65)
    c.settle("central-bank", "later", leg("central-bank", "bank-a", 12345, kind="KIND_ISSUE"))
    assert until(lambda: "EUR" in shown().partition("later")[2], 20), shown()
    amount = re.search(r"([\d.,_]+)\W+EUR", shown().partition("later")[2]).group(1)
    if amount != "123.45":
        raise Broken(f"65 s after EUR got 2 decimals, `updates --follow` shows 123.45 EUR as {amount} EUR")
    return "the running command shows the amount with the decimals in force"


run(scenario)
