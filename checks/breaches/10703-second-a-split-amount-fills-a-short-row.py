#!/usr/bin/env python3
"""docs/integrate/import.md: "Nothing is rounded here."

As 10703, but the row leaves its empty note out. The bare comma then makes it just as wide as its header. CONTROL=1 puts quotes around the amount.

Cause: `check_apart` (crates/input/src/csv.rs) passes a piece of a number that lands in a column which takes anything."""
from connectors import CONTROL, command
from harness import Broken, Cluster, run
from services import write


def scenario() -> str:
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1, "b": 1})
    c.up()
    c.cli("govern", "add-instruments", write(c.root + "/cash.csv", "name,kind,issuer,decimals\nEUR,cash,central-bank,2\n"), "--correct")
    cash = '"9950,75"' if CONTROL else "9950,75"
    file = write(c.root + "/today.csv", f"reference,direction,counterparty,instrument,quantity,currency,cash,note\nS-1,deliver,b,XS1,100,EUR,{cash}\n")
    if command(c, "offers", "book", file, "--settle-within", "1h", "--as", "a")[0]:
        return "the row was refused"
    offer = c.call("a", "offer", party="a", reference="S-1")
    if int(offer["cash_amount"]) != 995_075:
        raise Broken(f"the offer asks {offer['cash_amount']} cents of 995075, and its note is {offer['note']!r}")
    return "the offer asks the whole amount"


run(scenario)
