#!/usr/bin/env python3
"""docs/integrate/statements.md: "In CSV, a memo or an id that a spreadsheet would run as a formula has an apostrophe in front."

A counterparty's memo is `invoice 7;=1+1;`. The statement has it without quotes and without an apostrophe. LibreOffice's import splits at
semicolons and tabs as well as at commas, and Excel splits at semicolons wherever decimals have a comma. So `=1+1` is a cell of its own.
This script splits as LibreOffice does, and heeds quotes.

The cause: crates/harbourline/src/commands/reading/statement/printer.rs, csv_of, looks only at a cell's beginning, and the csv crate
puts quotes only around a comma, a quote or a line's end. CONTROL=1 has the formula at the memo's beginning."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-b", 10)
    c.grant("bank-a", "bank-b", "EUR")
    memos = ["=1+1"] if os.environ.get("CONTROL") else ["invoice 7;=1+1;", "invoice 8\t=2+2"]
    c.balance("bank-a", at_least=c.settle("bank-b", "t1", *[leg("bank-b", "bank-a", 1, memo=it) for it in memos]))
    text = c.cli("statement", time.strftime("%Y-%m-%d", time.gmtime()), "--csv", "--as", "bank-a")
    assert "1+1" in text, text
    cells = [quoted or bare for quoted, bare in re.findall(r'"((?:[^"]|"")*)"|([^,;\t\r\n]+)', text)]
    if formulas := [it for it in cells if it.startswith("=")]:
        raise Broken(f"a spreadsheet finds the formulas {formulas} in bank-a's statement")
    return "every memo stays text"


run(scenario)
