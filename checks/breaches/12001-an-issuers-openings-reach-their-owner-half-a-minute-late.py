#!/usr/bin/env python3
"""A7: an instruction that would debit a frozen account "goes on when it opens". docs/integrate/accounts.md: the owner's node "is told as soon as it can be".

Trigger: a registrar has frozen its bond in 10,000 of a custodian's client accounts, and opens them again, side by side. Every call is answered. One of those clients
has a matched, funded sale with 10 s left from then. It expires, since the custodian's node hears of the openings at about 300 a second, in the order of their names.

Cause: `reminders` (crates/participant/src/snapshot/submissions/reminders.rs) sends MAX_STATES, which is 16, of UNTOLD_STATES to a member in a round, each
as a message of its own, and `Reminders` (core/instruction/reminders.rs) pauses 50 ms between rounds. `SetAccount` takes settings many times as fast.

CONTROL=1 opens only that client's account."""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from desk import CONTROL, must, soon
from harness import FAR, Broken, Cluster, leg, run, until

COUNT, THREADS = int(os.environ.get("COUNT", "10000")), 900


def set_all(c, party, names, **body):
    def some(share):
        link = c.connect(party)
        for name in share:
            while True:
                link.request("POST", "/v1/set-account", json.dumps(dict(body, party=party, account=name)), headers)
                answer = json.load(link.getresponse())
                if "error" not in answer:
                    break
                assert answer["error"]["retryable"], answer
        link.close()

    headers, threads = c.headers(party), min(THREADS, len(names))
    with ThreadPoolExecutor(threads) as pool:
        list(pool.map(some, [names[it::threads] for it in range(threads)]))


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    names = [f"bank-a/client-{it:05}" for it in range(COUNT)]
    set_all(c, "bank-a", names, state="STATE_OPEN")
    c.grant("bank-a", "registrar", "XS1")
    c.settle("registrar", "issue", leg("registrar", names[-1], 10, "XS1", kind="KIND_ISSUE"))
    set_all(c, "registrar", names, state="STATE_FROZEN", instrument="XS1")
    is_frozen = lambda name: bool(must(c, "bank-a", "accounts", party="bank-a", account=name)["accounts"][0]["frozen_instruments"])
    assert until(lambda: is_frozen(names[-1]), 120)
    terms = {"party": "bank-a", "reference": "r", "instrument": "XS1", "quantity": 10, "settle_by": FAR}
    must(c, "bank-a", "make-offer", **terms, counterparty="bank-b", direction="DIRECTION_DELIVER", account=names[-1])
    must(c, "bank-b", "make-offer", **dict(terms, party="bank-b"), counterparty="bank-a", direction="DIRECTION_RECEIVE", counterparty_account=names[-1])
    began = time.time()
    set_all(c, "registrar", names[-1:] if CONTROL else names, state="STATE_OPEN", instrument="XS1", as_of=c.now("registrar"))
    opened = time.time()
    c.call("bank-b", "amend-offer", party="bank-b", reference="r", settle_by=soon(10))
    state = lambda: must(c, "bank-a", "offer", party="bank-a", reference="r")["state"]
    until(lambda: state() in ("STATE_SETTLED", "STATE_EXPIRED"), 15)
    until(lambda: not is_frozen(names[-1]), 120)
    said = f"all openings were answered within {opened - began:.1f} s, the owner's node heard of this one {time.time() - opened:.1f} s after that, and the sale is {state()}"
    if state() != "STATE_SETTLED":
        raise Broken(said)
    return said


run(scenario)
