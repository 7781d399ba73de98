#!/usr/bin/env python3
"""N44, I42: an instruction without `settle_from` settles at any time, and what is funded, due and released settles.

Trigger: no fault. After the cash cut-off, a trade moves bonds and cash to a bank. Only the side with the bonds gives a
date, so the trade may settle until the close. The bank, which gave no date, has held its instruction and released it.
It then waits with KIND_CLOSED, and the trade expires at the close.
Cause: `restraints` in participant/src/matching/controls.rs joins a counterparty's date to the hours of the party's own
legs. Only an instruction that has ever had a control obeys that window, and no vote does.
CONTROL=1 leaves out the hold.
"""
import json
import os
import time

from harness import Broken, Cluster, leg, outcome, run, until


def scenario():
    c = Cluster({"central-bank": 1, "registrar": 1, "a": 1}, sequencers=4)
    c.up()
    now, holds = int(time.time()) * 10**6, not os.environ.get("CONTROL")
    close = now + 25 * 10**6
    day = {"date": time.strftime("%Y-%m-%d", time.gmtime()), "opens_at": now - 10**7, "cash_cut_off": now, "closes_at": close}
    with open(c.root + "/calendar.json", "w") as file:
        json.dump({"days": [day]}, file)
    c.cli("govern", "set-calendar", c.root + "/calendar.json")
    bonds, cash = leg("registrar", "a", 1, "XS1", kind="KIND_ISSUE"), leg("central-bank", "a", 1, kind="KIND_ISSUE")
    key = {"coordinator": "a", "trade_id": "t"}
    sides = {"a": {"legs": [bonds, cash], "hold": holds}, "central-bank": {"legs": [cash]}, "registrar": {"legs": [bonds], "settle_from": day["opens_at"]}}
    for party, terms in sides.items():
        assert outcome(c.call(party, "instruct", party=party, settle_by=close, **key, **terms)) == "PENDING"
    time.sleep(3)
    assert "error" not in c.call("a", "coordinate", sides=list(sides), settle_by=close, **key)
    if holds:
        assert "error" not in c.call("a", "amend-instruction", party="a", hold="HOLD_OFF", **key)
    status = c.call("a", "instruction", party="a", **key)
    assert time.time() + 10 < close / 1e6, "too slow"
    if until(lambda: c.shows("a", "a", "t") == "COMMITTED", close / 1e6 + 1 - time.time()):
        return "it settled"
    state = c.call("a", "instruction", party="a", **key)["state"]
    raise Broken("an instruction without a date waited for {}, and is {}".format([it["kind"] for it in status["waiting_for"]], state))


run(scenario)
