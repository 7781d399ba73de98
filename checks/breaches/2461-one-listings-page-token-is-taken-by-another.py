#!/usr/bin/env python3
"""CHANGELOG.md: if a program "passes one listing's page token to another", then "It gets `INVALID_REQUEST`."

A program that keeps one variable for its page token lists a page of contracts, and then asks for its balances. It gets no error, and a listing that looks whole and lacks
its euros. `ListOffers` takes the token of every other listing too, and with that of the registry it lists only the oldest offer.

The cause: `page_start` (participant-node/src/service/paging.rs) uses `commit::codec::decode`, which ignores trailing bytes, and a token does not say which listing made it.
With CONTROL=1 no token is passed."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)
    c.grant("bank-a", "registrar", "XS1")
    at = c.settle("registrar", "bonds", leg("registrar", "bank-a", 10, "XS1", kind="KIND_ISSUE", contracts=5))
    ask = lambda path, **more: c.call("bank-a", path, party="bank-a", **more)
    for reference in "STU":
        assert "error" not in ask("make-offer", reference=reference, direction="DIRECTION_DELIVER", counterparty="registrar", instrument="XS1", quantity=1, settle_by=FAR)
    pages = {"balances": ask("contracts", page_size=3, at={"at_least": at}), "offers": c.call("bank-a", "registry", limit=1)}
    wrong = []
    for path, page in pages.items():
        answer = ask(path, page_token="" if os.environ.get("CONTROL") else page["next_page_token"])
        if "error" not in answer and not answer["next_page_token"] and len(answer[path]) < len(ask(path)[path]):
            wrong.append(f"{len(answer[path])} of {len(ask(path)[path])} {path}")
    if wrong:
        raise Broken("with another listing's token, the node gave no error and listed " + ", and ".join(wrong))
    return "no listing is cut short"


run(scenario)
