#!/usr/bin/env python3
"""N52 (docs/integrate/dates.md): when a party cannot pay all that is due, its funds go to normal instructions before low ones.

A bank has the cash for its 500 normal payments, and owes as many low ones. All are matched and due at one date, which the bank gave for the low ones
and the payee for the normal ones. No node fails, and the payee needs no funds. About half of the cash goes to low payments, as if there were no
priorities. With a hundred of each the order is kept, so this is what the fix of 3960 leaves.

Cause: every contender's quarter of a second (participant/src/core/instruction/contenders.rs) runs from the same date, although the nodes need longer
than that to attempt them all. After it, a low payment that has just had its turn gives way to none of them.
CONTROL=1 has the bank give every date too. A few may be passed over even then, if the payee is slow."""
import json
import os
import time
from concurrent.futures import ThreadPoolExecutor

from harness import FAR, Broken, Cluster, leg, outcome, run, until

CONTROL, EACH, THREADS = bool(os.environ.get("CONTROL")), 500, 20


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100 * EACH)
    date = int(time.time() + 20) * 10**6

    def call(link, as_party, path, **body):
        c.send(link, as_party, path, body)
        answer = json.load(link.getresponse())
        return c.call(as_party, path, **body) if "error" in answer else answer

    def give(first):
        links = {party: c.connect(party) for party in "ab"}
        for number in range(first, EACH, THREADS):
            for name, dated_by in ("LOW", "a"), ("NORMAL", "ab" if CONTROL else "b"):
                terms = {"coordinator": "a", "trade_id": f"{name}-{number}", "settle_by": FAR}
                for party in "ab":
                    more = {"settle_from": date} if party in dated_by else {}
                    more |= {"priority": "PRIORITY_" + name} if party == "a" else {}
                    assert outcome(call(links[party], party, "instruct", party=party, legs=[leg("a", "b", 100)], **terms, **more)) == "PENDING"
                assert outcome(call(links["a"], "a", "coordinate", sides=["a", "b"], **terms)) == "PENDING"

    list(ThreadPoolExecutor(THREADS).map(give, range(THREADS)))
    assert time.time() + 3 < date / 1e6, "the machine is too slow"
    assert until(lambda: c.balance("a") == 0, 90)
    took, link = time.time() - date / 1e6, c.connect("a")
    low = sum(call(link, "a", "instruction", party="a", coordinator="a", trade_id=f"LOW-{it}")["state"] == "STATE_SETTLED" for it in range(EACH))
    said = f"{low} of the {EACH} payments that settled in {took:.1f} s were low ones"
    if low > EACH // 10:
        raise Broken(said)
    return said


run(scenario)
