#!/usr/bin/env python3
"""docs/integrate/dates.md: "A high instruction collects the funds instead. No lower or later one takes what it needs [...] That waits with `KIND_FUNDS`."

bank-a has twenty high payments that are unmatched, then one that is matched and collects funds, and then a small one that its balance covers.
The small one rightly waits, but is told NEXT_ATTEMPT, which stands for a pause of 30 s at most. So the bank is not told that it must pay in.

The cause: `collected_ahead` (participant/src/matching/controls.rs) reads only the first 16 places of a lane. With CONTROL=1 only four are unmatched."""
from harness import *


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 100)

    def owes(id, amount, sides):
        terms = {"coordinator": "bank-a", "trade_id": id, "settle_by": FAR}
        for party in sides:
            assert "error" not in c.call(party, "instruct", party=party, legs=[leg("bank-a", "bank-b", amount)], priority="PRIORITY_HIGH", **terms)
        assert "error" not in c.call("bank-a", "coordinate", sides=["bank-a", "bank-b"], **terms)

    for n in range(4 if os.environ.get("CONTROL") == "1" else 20):
        owes(f"unmatched-{n}", 1000, ["bank-a"])
    owes("collector", 5000, ["bank-a", "bank-b"])
    time.sleep(2)
    owes("small", 10, ["bank-a", "bank-b"])
    time.sleep(4)
    status = c.call("bank-a", "instruction", party="bank-a", coordinator="bank-a", trade_id="small")
    assert status["state"] == "STATE_PENDING", status
    if "KIND_FUNDS" not in (kinds := [it["kind"] for it in status["waiting_for"]]):
        raise Broken(f"a payment that waits for its own party's funds is said to wait for {kinds}")
    return "it is said to wait for funds"


run(scenario)
