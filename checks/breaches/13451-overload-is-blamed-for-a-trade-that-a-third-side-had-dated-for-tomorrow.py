#!/usr/bin/env python3
"""I19 (docs/integrate/instructions.md): an instruction that is out of hours expires whatever the load. This is the rest of bug 10201.

bank-a pays bank-b, and bank-b pays bank-d. Only bank-d gives a date, which is a day away, so the trade cannot settle before bank-a's deadline.
A node that it needs is overloaded then, and bank-a is told OVERLOADED_UNTIL_DEADLINE. With CONTROL=1 its own counterparty, bank-b, gives that date too.

Cause: the calendar is asked only about the dates that the node has heard of, and bank-a has no leg with bank-d, so it gets no record from it."""
import os
import time
from collections import Counter

from harness import FAR, Broken, Cluster, leg, run
from strain import Overload, ending

COUNT, LEGS = 12, [leg("bank-a", "bank-b", 1), leg("bank-b", "bank-d", 1)]
SIDES = ["bank-a", "bank-b", "bank-d"]


def scenario() -> str:
    c = Cluster(dict.fromkeys(["central-bank", "bank-c", *SIDES], 1), sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    for n in range(COUNT):
        terms = {"coordinator": "bank-c", "trade_id": f"t{n}", "settle_by": FAR + 1}
        assert "error" not in c.call("bank-d", "instruct", party="bank-d", legs=LEGS[1:], settle_from=FAR, **terms)
        assert "error" not in c.call("bank-b", "instruct", party="bank-b", legs=LEGS, settle_from=FAR * bool(os.environ.get("CONTROL")), **terms)
        assert "error" not in c.call("bank-c", "coordinate", sides=SIDES, **terms)
    time.sleep(2)
    overload = Overload(c, "bank-b", "bank-c")
    for n in range(COUNT):
        for id in f"t{n}", f"lone{n}":  # The second only shows that the overload counts.
            c.call("bank-a", "instruct", party="bank-a", legs=LEGS[:1], coordinator="bank-c", trade_id=id, settle_by=int((time.time() + 4) * 1e6))
        time.sleep(0.5)
    time.sleep(5), overload.end()

    def ends(party, name):
        return Counter(ending(c.call(party, "instruction", party=party, coordinator="bank-c", trade_id=f"{name}{n}")) for n in range(COUNT))

    if wrong := ends("bank-a", "t")["OVERLOADED_UNTIL_DEADLINE"]:
        raise Broken(f"{wrong} of {COUNT} trades whose date was a day away failed with OVERLOADED_UNTIL_DEADLINE. The dated side's: {dict(ends('bank-d', 't'))}")
    assert ends("bank-a", "lone")["OVERLOADED_UNTIL_DEADLINE"] and ends("bank-a", "t")["EXPIRED"], (ends("bank-a", "lone"), ends("bank-a", "t"))
    return "they expired, whatever the load"


run(scenario)
