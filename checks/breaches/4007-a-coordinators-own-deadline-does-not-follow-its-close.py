#!/usr/bin/env python3
"""I31, and dates.md: a deadline at a day's close "follows the close at every node".

Trigger: a party instructs until today's close, and coordinates until an earlier time. Governance brings the close forward beyond both. The
counterparty's instruction expires at that close, and the party's own stays open. No node fails.

Cause: `claim` (participant/src/core/instruction/life_cycle.rs) keeps only the earlier of the two times as the term, and `move_instruction`
(core/instruction/dates.rs) looks only at that. The counterparty moves the allegement's deadline, and does not tell the party that lapsed.

With CONTROL=1 the party coordinates until the close too.
"""
import json
import os
import time

from harness import FAR, Broken, Cluster, leg, run

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    opening, key = int(time.time()) - 60, {"coordinator": "a", "trade_id": "t"}
    today, close, early = time.strftime("%Y-%m-%d", time.gmtime(opening)), opening + 3600, opening + 70

    def close_at(at):
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [{"date": today, "opens_at": opening * SECOND, "cash_cut_off": at * SECOND, "closes_at": at * SECOND}]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")
        time.sleep(0.5)

    close_at(close)
    for party, deadline in ("a", {"settle_by_date": today}), ("b", {"settle_by": FAR}):
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 5)], settle_date=today, **deadline, **key)
    time.sleep(2)
    deadline = {"settle_by_date": today} if CONTROL else {"settle_by": (close - 600) * SECOND}
    assert "error" not in c.call("a", "coordinate", sides=["a", "b"], **deadline, **key)
    close_at(early)
    assert time.time() < early, "too slow"
    time.sleep(early + 4 - time.time())
    assert c.call("b", "instruction", party="b", **key)["state"] == "STATE_EXPIRED"
    state = c.call("a", "instruction", party="a", **key)["state"]
    if state != "STATE_EXPIRED":
        raise Broken(f"4 s after the close at which the counterparty's instruction expired, the party's own is {state}")
    return "it expired at the close"


run(scenario)
