#!/usr/bin/env python3
"""docs/integrate/api.md, of a token's `read` and `act`: "Neither implies the other".

A job's token may act for bank-a, and may not read it. `GetInstruction` and `GetOffer` are denied. But `AmendInstruction` with `HOLD_OFF`, on an instruction that is not held,
changes nothing and answers with all that `GetInstruction` would: the legs and memos that another user gave, the counterparty's allegements, and whether bank-a is short.
`AmendOffer` does the same for an offer. Neither leaves a revision behind.

The cause: `amend_instruction` and `amend_offer` (participant-node/src/service/instructions.rs and offers.rs) check only `acting_for`, and return the whole status.
With CONTROL=1 the token acts for nobody."""

from harness import *
from tokens import token


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    instruction, offer = {"party": "bank-a", "coordinator": "bank-a", "trade_id": "t1"}, {"party": "bank-a", "reference": "P-1"}
    assert "error" not in c.call("bank-a", "instruct", legs=[leg("bank-a", "bank-b", 100, memo="canary")], settle_by=FAR, **instruction)
    terms = {"direction": "DIRECTION_RECEIVE", "counterparty": "bank-b", "instrument": "XS1", "quantity": 10, "currency": "EUR", "cash_amount": 987654321, "settle_by": FAR}
    assert "error" not in c.call("bank-a", "make-offer", **terms, **offer)
    jobs = token(c, read=[], act=[] if os.environ.get("CONTROL") else ["bank-a"])

    def as_job(path, **body):
        link = c.connect("bank-a")
        link.request("POST", "/v1/" + path, json.dumps(body), {"authorization": "Bearer " + jobs})
        return link.getresponse().read().decode()

    assert "PERMISSION_DENIED" in as_job("instruction", **instruction) and "PERMISSION_DENIED" in as_job("offer", **offer)
    shown = ["an instruction's memo"] * ("canary" in as_job("amend-instruction", hold="HOLD_OFF", **instruction))
    shown += ["an offer's price"] * ('"987654321"' in as_job("amend-offer", hold="HOLD_OFF", **offer))
    if shown:
        raise Broken("a token that may not read bank-a was shown " + " and ".join(shown))
    return "the token is shown neither"


run(scenario)
