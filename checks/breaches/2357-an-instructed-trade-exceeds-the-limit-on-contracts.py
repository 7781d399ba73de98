#!/usr/bin/env python3
"""docs/integrate/api.md, Limits: "contracts that one trade issues: 100,000" at most. (N16, E4)

Two issuers each instruct an issue of 100,000 contracts in one trade, and it commits with 200,000. Sealed, the same trade is refused.

Cause: `Leg::check_size` (crates/ledger/src/trade.rs) is applied to each instruction and each view, and no node sees both issues.
With CONTROL=1 each has 1,500."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    count = 1500 if os.environ.get("CONTROL") else 100000
    cash = leg("central-bank", "bank-a", count, kind="KIND_ISSUE", contracts=count)
    bonds = leg("registrar", "bank-b", count, "XS1", kind="KIND_ISSUE", contracts=count)
    legs = {"central-bank": cash, "bank-a": cash, "registrar": bonds, "bank-b": bonds}
    key = {"coordinator": "bank-a", "trade_id": "t", "sides": list(legs)}
    for party, one in legs.items():
        if "TOO_LARGE" in str(c.call(party, "instruct", party=party, legs=[one], **key)):
            return "the instruction is refused"
    answer = c.call("bank-a", "coordinate", wait=True, **key)
    at = {"at_least": answer.get("offset", 0)}
    made = sum(int(line["contracts"]) for party in ("bank-a", "bank-b") for line in c.call(party, "balances", party=party, at=at)["balances"])
    if made > 100000:
        raise Broken(f"one trade issued {made} contracts")
    return f"the trade is {outcome(answer)}, with {made} contracts"


run(scenario)
