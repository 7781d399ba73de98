#!/usr/bin/env python3
"""X40: a statement lists each leg that was unsettled at the close.

A seller makes an offer, and its node goes down. The buyer makes the matching one, and the day closes. When the node is back, the seller's stream
shows the offer as matched from before the close. Neither side's statement of that day lists the trade.

Cause: statements count a match from the deliverer's answer (`note_match_time`, crates/participant/src/core/offer/dates.rs).

With CONTROL=1 the seller's node stays up."""
import json
import time

from days import day, set_calendar, sleep_until
from desk import CONTROL, must
from harness import FAR, Broken, Cluster, run, until


def scenario():
    c = Cluster({"registrar": 1, "seller": 1, "buyer": 1}, sequencers=4)
    c.up()
    now, today = int(time.time()), day()
    set_calendar(c, (today, now - 60, now + 10), (day(1), now + 10, now + 3600))
    terms = {"reference": "r", "instrument": "XS1", "quantity": 100, "settle_by": FAR}
    must(c, "seller", "make-offer", party="seller", counterparty="buyer", direction="DIRECTION_DELIVER", **terms)
    if not CONTROL:
        c.kill("seller")
    must(c, "buyer", "make-offer", party="buyer", counterparty="seller", direction="DIRECTION_RECEIVE", **terms)
    assert time.time() < now + 7, "the machine is too slow"
    sleep_until(now + 16)
    if not CONTROL:
        c.up("seller")
    assert until(lambda: must(c, "buyer", "offer", party="buyer", reference="r")["state"] == "STATE_PENDING", 10)
    fails = {it: len(json.loads(c.cli("statement", today, "--as", it, "--json"))["fails"]) for it in ("seller", "buyer")}
    if set(fails.values()) != {1}:
        raise Broken(f"both offers were in the log before the close, and the statements have so many fails: {fails}")
    return "both statements list the trade"


run(scenario)
