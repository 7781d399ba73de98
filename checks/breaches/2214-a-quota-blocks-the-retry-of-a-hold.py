#!/usr/bin/env python3
"""dates.md, Amending: amendments "are safe to repeat, at either replica", and "No counterparty or quota can block a hold".

bank-a has used up its quota for some minutes. It puts an instruction on hold, and asks to cancel a matched offer, and both calls are
answered at once. But the retry of either, as after a lost answer, is not answered while the quota is used up. So a client that has missed
the first answer cannot get its hold confirmed.

Cause: a call that finds its change in force must first pass a read barrier (`Amend::step` in crates/participant/src/commands/amendment.rs,
`ChangeOffer::step` in commands/offers.rs). `barrier` (snapshot/submissions/cancel.rs) makes that ordinary new work, and not urgent as the hold is.

CONTROL=1 leaves the quota unused."""
from concurrent.futures import ThreadPoolExecutor

from harness import *

CONTROL = os.environ.get("CONTROL") == "1"


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, "[quotas.bank-a]\nbytes_per_s = 2000\nburst_bytes = 4244304", sequencers=4)
    c.up()
    key, terms = {"party": "bank-a", "coordinator": "bank-b", "trade_id": "t1"}, {"reference": "r", "instrument": "XS1", "quantity": 5, "settle_by": FAR}
    c.call("bank-a", "instruct", legs=[leg("bank-a", "bank-b", 100)], settle_by=FAR, **key)
    c.call("bank-a", "make-offer", party="bank-a", direction="DIRECTION_DELIVER", counterparty="bank-b", **terms)
    c.call("bank-b", "make-offer", party="bank-b", direction="DIRECTION_RECEIVE", counterparty="bank-a", **terms)
    assert until(lambda: c.call("bank-b", "offer", party="bank-b", reference="r")["state"] == "STATE_PENDING", 10)
    time.sleep(1)
    if not CONTROL:
        c.submit("bank-a", "large", *[leg("bank-a", "bank-a", 1, memo="x" * 4000)] * 64)

    def call(path, body):
        link = c.connect("bank-a")
        link.sock.settimeout(20)
        c.send(link, "bank-a", path, body)
        try:
            answer = json.load(link.getresponse())
        except TimeoutError:
            return "no answer in 20 s"
        return "on hold" if answer.get("hold") else outcome(answer)

    calls = {"amend-instruction": dict(key, hold="HOLD_ON"), "cancel-offer": {"party": "bank-a", "reference": "r"}}
    with ThreadPoolExecutor() as pool:
        first, again = [dict(zip(calls, pool.map(call, calls, calls.values()))) for _ in range(2)]
    assert set(first.values()) == {"on hold"}, first
    if again != first:
        raise Broken(f"the first calls were answered, and their retries got {again}")
    return "the retries were answered"


run(scenario)
