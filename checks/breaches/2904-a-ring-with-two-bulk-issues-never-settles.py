#!/usr/bin/env python3
"""netting.md: a ring settles "about two seconds later", and a batch is limited to "32 trades and 64 legs". api.md limits the "contracts that one trade issues" to 100,000.

Three matched trades with `netting` form a ring of cash that balances. Two of them also issue a bond, as 60,000 contracts each, which is within the limit. The agent
makes the batch again and again, the issuer's node rejects it each time as malformed, and the ring never settles. No party is told why.

The cause: `BatchView::open` (seal/src/batch.rs) applies one trade's limit, `Leg::check_size`, to all the legs of a batch, and neither the hosts (participant/src/netting/host.rs)
nor the agent know of that. With CONTROL=1 each issue has 40,000 contracts."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "bank-a": 1, "bank-b": 1}, 'netting_agent = "central-bank"', sequencers=4)
    c.up()
    issue = lambda to: leg("registrar", to, 10**6, "XS1", kind="KIND_ISSUE", contracts=40000 if os.environ.get("CONTROL") else 60000)
    trades = {"t1": [issue("bank-a"), leg("bank-a", "registrar", 500)], "t2": [issue("bank-b"), leg("registrar", "bank-b", 500)], "t3": [leg("bank-b", "bank-a", 500)]}
    for id, legs in trades.items():
        sides = sorted({it[role] for it in legs for role in ("sender", "receiver")})
        terms = {"coordinator": sides[0], "trade_id": id, "settle_by": FAR, "netting": True}
        for side in sides:
            assert outcome(c.call(side, "instruct", party=side, legs=legs, **terms)) == "PENDING"
        assert outcome(c.call(sides[0], "coordinate", sides=sides, **terms)) == "PENDING"
    if not until(lambda: c.shows("bank-a", "bank-a", "t3") == "COMMITTED", 45):
        raise Broken("a ring of three trades and five legs, which balances, has not settled after 45 s")
    return "the ring settled"


run(scenario)
