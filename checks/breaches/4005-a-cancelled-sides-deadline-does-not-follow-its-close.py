#!/usr/bin/env python3
"""I31, and dates.md: a deadline at a day's close "follows the close at every node".

Trigger: a side instructs until today's close and cancels. Governance brings the close forward. The counterparty's instruction, which otherwise
expires at that close, stays open until the withdrawn time. No node fails, and the trade could not have settled.

Cause: `move_allegement` (participant/src/core/instruction/dates.rs) passes over withdrawals, whose end is what ends the others' instructions.

With CONTROL=1 the close is brought forward before the cancellation.
"""
import json
import os
import time

from harness import FAR, Broken, Cluster, leg, run

CONTROL, SECOND = bool(os.environ.get("CONTROL")), 10**6


def scenario():
    c = Cluster({"central-bank": 1, "a": 1, "b": 1}, sequencers=4)
    c.up()
    opening, key = int(time.time()) - 60, {"coordinator": "b", "trade_id": "t"}
    today, close, early = time.strftime("%Y-%m-%d", time.gmtime(opening)), opening + 3600, opening + 70

    def close_at(at):
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [{"date": today, "opens_at": opening * SECOND, "cash_cut_off": at * SECOND, "closes_at": at * SECOND}]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")
        time.sleep(0.5)

    close_at(close)
    for party, deadline in ("a", {"settle_by_date": today}), ("b", {"settle_by": FAR}):
        assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 5)], settle_date=today, **deadline, **key)
    if CONTROL:
        close_at(early)
    assert c.call("a", "cancel-instruction", party="a", **key)["state"] == "STATE_CANCELLED"
    close_at(early)
    assert time.time() < early, "too slow"
    time.sleep(early + 4 - time.time())
    state = c.call("b", "instruction", party="b", **key)["state"]
    if state != "STATE_EXPIRED":
        raise Broken(f"4 s after the close at which the other side's time ended, the instruction is {state}")
    return "it expired at the close"


run(scenario)
