#!/usr/bin/env python3
"""A11 (docs/integrate/accounts.md): "Others are not told an account's state", since a freeze looks like a shortage.

For a lot it does not. A seller that lacks a lot, or has it in another size, gives its buyer `UNKNOWN_LOT`. Only a frozen account gives `INSUFFICIENT_FUNDS` in a trade
that debits nothing but a lot. So the buyer is tipped off about a sanctions freeze.

Cause: `objection` (participant/src/accounts.rs) answers `InsufficientFunds` for every frozen debit, whether or not the leg names a lot.

With CONTROL=1 the legs are by amount."""
from depot import *
from harness import Broken, outcome, run


def scenario():
    c = ledger("buyer", "seller")
    c.up()
    lot = {} if CONTROL else {"lot": "L17"}
    give(c, "seller/frozen", 5, "XS1", **lot), give(c, "seller/short", 4, "XS1")
    c.cli("accounts", "freeze", "seller/frozen", "--as", "seller")
    told = {}
    for account in "frozen", "short":
        terms = {"coordinator": "buyer", "trade_id": account, "expires_at": c.now("buyer") + 20 * SECOND}
        for side in "seller", "buyer":
            ok(c.call(side, "instruct", party=side, legs=[leg("seller/" + account, "buyer", 5, "XS1", **lot)], **terms))
        told[account] = outcome(c.call("buyer", "coordinate", sides=["buyer", "seller"], wait=True, **terms))
    assert all(it.startswith("ABORTED") for it in told.values()), told
    if told["frozen"] != told["short"]:
        raise Broken(f"the buyer can tell a frozen account from one that lacks what it has sold: {told}")
    return "both look like {}".format(told["short"])


run(scenario)
