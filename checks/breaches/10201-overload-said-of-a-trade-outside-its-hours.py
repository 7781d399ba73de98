#!/usr/bin/env python3
"""Promise I19: an instruction that is outside its hours expires whatever the load.

Trigger: only the counterparty gives a settlement date, which is enough, since the latest of the sides' dates counts. The calendar is closed, and the
party's own status says KIND_CLOSED until its deadline. A node that the trade needs happens to be overloaded then. The party is told that the trade
failed with OVERLOADED_UNTIL_DEADLINE, and its statement gives that reason, although no ledger could have settled it. The counterparty is told EXPIRED.
With CONTROL=1 the party gives the same date too, under the same overload.

Cause: `run_out` in crates/participant/src/core/instruction/life_cycle.rs asks the calendar only about `life.control`, which an instruction without controls
of its own lacks, and `may_have_stopped` in crates/participant/src/overload.rs does not count `Obstacle::Date` or `Obstacle::Closed` as a cause.
"""
import json
import os
import time
from collections import Counter

from harness import FAR, Broken, Cluster, leg, run
from strain import Overload, ending

COUNT, LEGS, IS_EARLY, CONTROL = 20, [leg("bank-a", "bank-b", 1)], globals().get("IS_EARLY"), os.environ.get("CONTROL")


def scenario():
    c = Cluster({"central-bank": 1, "bank-a": 1, "bank-b": 1, "bank-c": 1}, sequencers=4)
    c.up()
    c.fund("bank-a", 1000)
    date = FAR if IS_EARLY else c.now("bank-a")
    if not IS_EARLY:
        day = {"date": time.strftime("%F", time.gmtime(FAR / 1e6)), "opens_at": FAR - 2 * 10**6, "cash_cut_off": FAR - 10**6, "closes_at": FAR}
        with open(c.root + "/calendar.json", "w") as file:
            json.dump({"days": [day]}, file)
        c.cli("govern", "set-calendar", c.root + "/calendar.json")
    for n in range(COUNT):  # In the second case's control, a hold is what stands in the way.
        own = {"hold": True} if CONTROL and IS_EARLY else {"settle_from": date}
        assert "error" not in c.call("bank-b", "instruct", party="bank-b", coordinator="bank-c", trade_id=f"t{n}", legs=LEGS, settle_by=FAR + 1, **own)
        assert "error" not in c.call("bank-c", "coordinate", coordinator="bank-c", trade_id=f"t{n}", sides=["bank-a", "bank-b"], settle_by=FAR + 1)
    time.sleep(1)
    overload = Overload(c, "bank-b", "bank-c")
    for n in range(COUNT):
        for id in f"t{n}", f"lone{n}":  # The second only shows that the overload counts.
            terms = {"coordinator": "bank-c", "trade_id": id, "settle_by": int((time.time() + 4) * 1e6)}
            c.call("bank-a", "instruct", party="bank-a", legs=LEGS, **terms, **{"settle_from": date} if CONTROL and not IS_EARLY and id[0] == "t" else {})
        time.sleep(0.5)
    time.sleep(5), overload.end()
    ends = lambda party, name: Counter(ending(c.call(party, "instruction", party=party, coordinator="bank-c", trade_id=name + str(n))) for n in range(COUNT))
    if wrong := ends("bank-a", "t")["OVERLOADED_UNTIL_DEADLINE"]:
        why = "whose settlement date was a day away" if IS_EARLY else "that were outside business hours all their lives"
        raise Broken(f"{wrong} of {COUNT} instructions {why} failed with OVERLOADED_UNTIL_DEADLINE. Their counterparty's: {dict(ends('bank-b', 't'))}")
    assert ends("bank-a", "lone")["OVERLOADED_UNTIL_DEADLINE"] and ends("bank-a", "t")["EXPIRED"], (ends("bank-a", "lone"), ends("bank-a", "t"))
    return "they expired, whatever the load"


run(scenario)
