#!/usr/bin/env python3
"""docs/integrate/instructions.md: "a repeat with another `expires_at` or `settle_by` gets `ID_CONFLICT`", and only "a repeat with the same span" is taken. (I30, N30)

A program instructs with an offset that is 10 s ahead, and gives no span. `instruct --settle-within 35s` under that id exits with 0, and the instruction
still ends after the 10 s. It takes a deadline with the right last digits, which one in 64,000 has.

Cause: `has_span` in crates/client/src/span.rs reads a span out of any deadline's last digits. CONTROL=1 makes the deadline two microseconds later."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    by = (int(c.call("bank-a", "offset")["now"]) + 10**7) // 64000 * 64000 + (6003 if os.environ.get("CONTROL") else 6001)
    key = {"party": "bank-a", "coordinator": "bank-b", "trade_id": "t"}
    assert outcome(c.call("bank-a", "instruct", legs=[leg("bank-a", "bank-b", 5)], settle_by=by, **key)) == "PENDING"
    said = c.cli(*["instruct", "--as", "bank-a", "--coordinator", "bank-b", "--id", "t", "--settle-within", "35s"], "5 EUR from bank-a to bank-b", check=False)
    if "error[" not in said and int(c.call("bank-a", "instruction", **key)["settle_by"]) == by:
        raise Broken("a call with 35 s was taken as a repeat of one that had named an offset 10 s ahead")
    assert "ID_CONFLICT" in said, said
    return "the other time was refused"


run(scenario)
