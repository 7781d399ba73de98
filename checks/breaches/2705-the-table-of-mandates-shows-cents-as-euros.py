#!/usr/bin/env python3
"""docs/integrate/directory.md, Decimals: "the command line's tables" show amounts "with the decimals".

EUR has two decimals. bank-a allows 5,000.00 EUR in all, and is issued 1,234.56 EUR under that mandate. `balances` shows 1234.56. The table of
`mandate list` shows a limit of 500000 and 123456 received, with no word of units, so each figure reads a hundred times too high.

The cause: `list` (crates/harbourline/src/commands/trading/mandate.rs) prints the numbers as they are, and not through `Quantities`.

CONTROL=1 gives EUR no decimals."""
from harness import *

CONTROL, SECOND = os.environ.get("CONTROL") == "1", 10**6


def cluster():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    return c


def scenario():
    c = cluster()
    if not CONTROL:
        c.cli("govern", "add-instrument", "EUR", "--kind", "cash", "--issuer", "central-bank", "--decimals", "2")
    c.cli("mandate", "grant", "central-bank", "EUR", "--rights", "receive", "--total-limit", "500000", "--as", "bank-a")
    c.cli("issue", "123456", "EUR", "--to", "bank-a", "--as", "central-bank")
    figure = "123456" if CONTROL else "1234.56"
    assert until(lambda: figure in c.cli("balances", "--as", "bank-a"), 10)
    table = c.cli("mandate", "list", "--as", "bank-a")
    if figure not in table and "units" not in table:
        row = next(line for line in table.splitlines() if "central-bank" in line)
        raise Broken("`balances` shows {} EUR, and `mandate list` shows: {}".format(figure, " ".join(re.findall(r"[\w:.-]+", row))))
    return "both tables show the same figure"


run(scenario)
