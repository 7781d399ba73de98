#!/usr/bin/env python3
"""I5, I33 (docs/integrate/netting.md): a node never saves "within 15 s of the trade's deadline".

Trigger: no fault. A venue coordinates a purchase, with the earliest deadline. The seller instructs first, before its
bonds have come, and the buyer 3 s later. The buyer is in a gridlock, and is paid the price 12 s before the deadline.
Its node saves that cash while small receipts come in, and the matched, funded trade expires.
Cause: `owes_time_limit` (participant/src/matching/pauses.rs) tells each limit once, to all sides, and `on_word`
(core/instruction/life_cycle.rs) drops it at a side that has not instructed yet. That side is never told again.
CONTROL=1 has the buyer instruct first.
"""
import os
import time

from harness import FAR, Broken, Cluster, leg, run


def scenario():
    members = dict.fromkeys(["central-bank", "registrar", "venue", "buyer", "seller", "other"], 1)
    c = Cluster(members, 'netting_agent = "registrar"', sequencers=4)
    c.up()
    c.fund("other", 100)

    def call(as_party, path, **body):
        answer = c.call(as_party, path, **body)
        assert "error" not in answer, answer
        return answer

    def owes(id, payer, payee, amount, hold=False):
        terms = {"coordinator": payer, "trade_id": id, "netting": True, "settle_by": FAR}
        for party in payer, payee:
            call(party, "instruct", party=party, legs=[leg(payer, payee, amount)], hold=hold and party == payer, **terms)
        call(payer, "coordinate", sides=[payer, payee], **terms)

    for n in range(30):
        owes(f"small-{n}", "other", "buyer", 1, hold=True)
    owes("large", "buyer", "seller", 9000)
    owes("back", "other", "buyer", 9000)
    deadline, key = int(time.time()) + 22, {"coordinator": "venue", "trade_id": "due"}
    call("venue", "coordinate", sides=["buyer", "seller"], settle_by=deadline * 10**6, netting=True, **key)
    legs = [leg("buyer", "seller", 1000), leg("seller", "buyer", 10, "XS1")]
    for party in ("buyer", "seller") if os.environ.get("CONTROL") else ("seller", "buyer"):
        call(party, "instruct", party=party, legs=legs, settle_by=FAR, netting=True, **key)
        time.sleep(3)
    c.fund("seller", 10, "XS1", "registrar")
    time.sleep(max(0, deadline - 12 - time.time()))
    c.fund("buyer", 1000)
    left = deadline - time.time()
    assert left > 6, "the machine is too slow"
    for n in range(30):
        shown = call("buyer", "instruction", party="buyer", **key)
        if shown["state"] == "STATE_SETTLED":
            return f"it settled with {deadline - time.time():.0f} s left"
        if shown["state"] == "STATE_EXPIRED":
            raise Broken(f"it was matched and funded for its last {left:.0f} s, and expired after {len(shown['attempts'])} attempts")
        call("other", "amend-instruction", party="other", coordinator="other", trade_id=f"small-{n}", hold="HOLD_OFF")
        time.sleep(0.7)
    raise AssertionError(shown)


run(scenario)
