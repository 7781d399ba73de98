#!/usr/bin/env python3
"""docs/integrate/dates.md: "The same change under the same id takes effect once. A repeat succeeds with the present status". (N49)

All nodes run the new release. bank-a asks to cancel a matched offer under a `change_id`, and withdraws the request. The governors run `govern upgrade`. A late copy of
the request then takes effect a second time, and bank-b's request cancels the trade for good.

The cause: `was_amended_by` (participant/src/snapshot/submissions/change_log.rs) looks among the read barriers until format 6, and from then on only in the new table,
which starts empty. Needs a build of format 5 in $FORMAT_5_HARBOURLINE. With CONTROL=1 the ledger is not upgraded."""
import harness
from harness import *

CONTROL = bool(os.environ.get("CONTROL"))


def scenario():
    new, harness.BINARY = harness.BINARY, os.environ["FORMAT_5_HARBOURLINE"]
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.kill(*c.nodes, number=signal.SIGTERM)
    harness.BINARY = new
    c.up()
    terms = {"instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 995, "settle_by": FAR}
    ask = lambda party, path, **more: c.call(party, path, party=party, reference="R", **more)
    ask("bank-b", "make-offer", direction="DIRECTION_DELIVER", counterparty="bank-a", **terms)
    ask("bank-a", "make-offer", direction="DIRECTION_RECEIVE", counterparty="bank-b", **terms)
    assert until(lambda: ask("bank-a", "offer")["state"] == ask("bank-b", "offer")["state"] == "STATE_PENDING", 10)
    assert ask("bank-a", "cancel-offer", change_id="once")["cancel_requested"]
    assert not ask("bank-a", "amend-offer", hold="HOLD_OFF")["cancel_requested"]
    if not CONTROL:
        c.cli("govern", "upgrade")
    time.sleep(1)
    assert "error" not in ask("bank-a", "cancel-offer", change_id="once")
    ask("bank-b", "cancel-offer")
    if until(lambda: ask("bank-b", "offer")["state"] == "STATE_CANCELLED", 3):
        raise Broken("a request to cancel took effect twice under one id, and the trade is cancelled")
    return "the request stays withdrawn"


run(scenario)
