#!/usr/bin/env python3
"""A ring that balances expires untried, if 20,000 larger trades that allow netting are waiting at its nodes.

Promise (docs/integrate/netting.md): "A node suggests its largest trades first, tries each again within 16 s, and searches among
524,288 instructions at most." Of a ring: "About two seconds later all have paid".

What happens: two banks have 20,000 matched trades with `netting`, for which neither has the cash or the bonds. They then instruct
two small payments in another currency, which cancel out and have a minute to settle. No fault is involved, and the ledger is idle.
Neither payment is ever suggested to the agent, and both expire.

Cause: `suggest` in participant/src/netting/host.rs looks at no more than 64 x 8 candidates in a round, and rounds are 500 ms apart.
That is 16,384 in 16 s, so with more there is always a larger one ready. `Candidates::next` in netting/candidates.rs comes to a
small one only once all the large ones have been tried so often that their weight, which each try divides by four, is below its
own. Here that takes 13 passes of 20 s. With 524,288 waiting, each pass takes over 8 minutes.

CONTROL=1 has 300 trades waiting. This case is fixed.
"""

from bulk import many
from harness import *

WAITING = 300 if os.environ.get("CONTROL") else 20000
BANKS = ["bank-a", "bank-b"]


def scenario():
    settings = 'netting_agent = "registrar"\n[[instrument]]\nname = "USD"\nkind = "cash"\nissuer = "central-bank"\n'
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, settings, sequencers=4)
    c.up()
    terms = {"instrument": "XS1", "quantity": 10**6, "currency": "EUR", "cash_amount": 5 * 10**9, "settle_by": FAR, "netting": True}
    for bank, other, direction in ("bank-a", "bank-b", "DIRECTION_RECEIVE"), ("bank-b", "bank-a", "DIRECTION_DELIVER"):
        side = dict(terms, party=bank, counterparty=other, direction=direction)
        many(c, bank, "make-offer", [dict(side, reference=f"fail-{number}") for number in range(WAITING)])
    last = lambda bank: c.call(bank, "offer", party=bank, reference=f"fail-{int(WAITING - 1)}")["state"]
    assert until(lambda: all(last(bank) == "STATE_PENDING" for bank in BANKS), 60)

    deadline = int(c.call("bank-a", "offset")["now"]) + 60 * 10**6
    ring = {"ring-1": leg("bank-a", "bank-b", 100, "USD"), "ring-2": leg("bank-b", "bank-a", 100, "USD")}
    terms = {"coordinator": "bank-a", "settle_by": deadline, "netting": True}
    for bank in BANKS:
        many(c, bank, "instruct", [dict(terms, party=bank, trade_id=id, legs=[ring[id]]) for id in ring])
    many(c, "bank-a", "coordinate", [dict(terms, trade_id=id, sides=BANKS) for id in ring])
    state = lambda: c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id="ring-1")["state"]
    assert until(lambda: state() != "STATE_UNMATCHED", 25)

    began = time.time()
    until(lambda: state() in ("STATE_SETTLED", "STATE_EXPIRED", "STATE_FAILED"), 70)
    if state() != "STATE_SETTLED":
        raise Broken(f"the ring was matched for {time.time() - began:.0f} s, beside {WAITING} waiting trades, and is now {state()}")
    return f"the ring settled {time.time() - began:.1f} s after it was matched"


run(scenario)
