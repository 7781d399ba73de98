#!/usr/bin/env python3
"""ledger.proto: "A failed call changes nothing, unless its code is `UNAVAILABLE` or `INTERNAL`". What worked with the last release keeps working. (E2, N9)

Trigger: no fault. A coordinator with twins forgets a side, and gets INSTRUCTION_MISMATCH with "Coordinate again with the right sides". It
does so, with a fresh expiry, and gets ID_CONFLICT, since the failed call's time "stands". The sides' instructions expire.
Format 5 and a lone node commit the trade.

Cause: the failed call's expiry stayed in the log, and barred any other.

CONTROL=1 gives the coordinator one replica.
"""
import os
import threading
import time

from harness import Broken, Cluster, leg, outcome, run


def scenario():
    c = Cluster({"central-bank": 1 if os.environ.get("CONTROL") else 2, "a": 1, "b": 1}, sequencers=4)
    c.up()
    c.fund("a", 100)
    key = {"coordinator": "central-bank", "trade_id": "t"}

    def coordination(*sides):
        return {"sides": sides, "expires_at": int(c.call("a", "offset")["now"]) + 60 * 10**6, "wait": True, **key}

    def instruct():
        for party in "ab":
            assert "error" not in c.call(party, "instruct", party=party, legs=[leg("a", "b", 100)], **key)

    sides = threading.Timer(3, instruct)
    sides.start()
    first = outcome(c.call("central-bank", "coordinate", **coordination("a")))
    assert first == "error INSTRUCTION_MISMATCH", first
    sides.join()
    again = c.call("central-bank", "coordinate", **coordination("a", "b"))
    if outcome(again) != "COMMITTED":
        time.sleep(3)
        assert c.balance("b") == 0
        raise Broken(f"the first call is over and nothing settles, yet the next got {outcome(again)}: {again.get('error', {}).get('message')}")
    return "the second coordination committed"


run(scenario)
